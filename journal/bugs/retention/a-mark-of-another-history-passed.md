# A mark of another history passed at a source that had expired

**Found by** a review of [an earlier fix](../billing/another-sources-expiry-refused-old-invoices.md). Where a source had expired past a mark and had none of the selected series, the mark's history was not checked.
If that history alone had the series, the answer was empty. A follower's cursor passed in the same way.

**Cause.** The hash of a position expires with its file.

**Fix.** Elections never expire, and a restored plant holds one before it uses a position again. So the mark passes only if the leader of its position had been elected by the mark's time, and the expired files reach that time.

**Cost.** A mark that has no time is refused, and so is any that a node of 0.4.0 asks with. The refusal says to leave the source out.
At first one power cut could refuse a sound mark too, which was [mended later](a-power-cut-refused-a-sound-mark.md).

**Open.** Two copies of a plant that ran side by side both fit the time. Their marks then differ only in the hash of one position. To tell them apart, a site would have to keep the hash of every tick for ever, so no record of bounded size can mend this for today's marks.
The ledger's new field does not, since each copy's leader was elected before that time.
A check of the mark's count of series was tried, and kept. It refuses a copy that had more series than this history had at the end of its expired files (`OneWithMoreSeriesThanThisHistoryHadThenIsRefused`), but not one with as many.
A site that has ruled on two histories refuses every expired mark already. In this case it has seen only one.
A mark that named its leader could be checked. But a site of 0.4.0 could not read it, and plants are upgraded long after their office. That has not been built.
Refusing all expired marks would bring the earlier bug back, which needs no fault at all.

**Tests.** `ExpiredMarks.*`.
