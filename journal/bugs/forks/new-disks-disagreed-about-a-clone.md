# New disks disagreed about a clone

**Found by** an independent test of [the fix for replaced replicas](../office/replaced-replicas-dropped-their-copies.md), on a halted chain with a clone from inside the gap.

- After one disk had been replaced, a plain `dismiss-fork` was refused, or the refusals went in a circle.
- A restored office dismissed the clone, got three new disks, and dismissed it again. The real plant was then a rival, and the advised `old-gap` lost about 900 rows that it had.

**Causes.** The new replica recalled a history with a stand-in epoch, which contradicts the true one that its peers remembered. In the second story the clone had restarted, so its epochs showed the conflict.
The history that is recalled from epochs borrows those of the gap from the plant that was heard, and so had the clone's first.

**Fix.** A replica with a stand-in epoch takes the history of a peer that remembers, if that fits its held spans and contradicts the refused plant.
If a dismissal has recorded a stand-in for the held spans, that is used instead of borrowed epochs. It costs nothing.

**Tests.** `ForgottenHistory.AnEmptiedReplicaThatHasRefusedAClone*`, `ForgottenHistoryAfterAClone.ItIsKnownTooIfEmptiedReplicasHearTheCloneAgain`.
