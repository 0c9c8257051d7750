# The real plant was a rival after a clone

**Found by** an independent test of [the recall of a chain's history](replicas-forgot-which-history-was-the-chains.md). A restored office held data behind a gap, and first heard a clone from inside the gap.
Once that was dismissed, the real plant forked the chain, and `new-lineage` advised giving up a gap that this plant had.

**Cause.** The held spans had been given an epoch that stands for the parting. No plant has it, so their own history contradicted it too.

**Fix.** A plant that lists the hash of one of those spans takes the place of that epoch. A new replica does not adopt it from a dismissal. It costs nothing.

**Left.** The plant must list the end of a span in the held run that refused the clone. A span that the clone left behind still brings the fork back, and takes a `dismiss-fork --accept held-data`.

**Tests.** `ForgottenHistoryAfterAClone`, and `ForgottenHistoryFromInsideTheGap.TheRealPlantIsKnownByItsHashesAfterACloneIsDismissed`.
