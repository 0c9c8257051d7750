# A mark of another history passed at a source that had expired

**Found by** a review of [an earlier fix](../billing/another-sources-expiry-refused-old-invoices.md). Where a source had expired past a mark and had none of the selected series, the mark's history was not checked.
If that history alone had the series, the answer was empty. A follower's cursor passed in the same way.

**Cause.** The hash of a position expires with its file.

**Fix.** Elections never expire, and a restored plant holds one before it uses a position again. So the mark passes only if the leader of its position had been elected by the mark's time, and the expired files reach that time.

**Cost.** An election's time is worked out backwards from the last expired file, so any time without a leader since then makes it seem later. A sound mark is refused if that time is longer than its leader had been in office.
So is a mark that has no time, and any that a node of 0.4.0 asks with. The refusal says to leave the source out.

**Open.** An independent test showed that one power cut is enough for that refusal, which then stays. Release 0.4.0 refused every such mark. The ledger could note each election's time as its file expires, which has not been built.

Two copies of a plant that ran side by side both fit the time. Only a mark that names its leader could tell them apart, and no earlier release could read such a mark. Refusing all expired marks would bring the earlier bug back, which needs no fault at all.

**Tests.** `ExpiredMarks.*`.
