# Replaced replicas dropped their copies

**Found by** an independent test of [the recall of a chain's history](../forks/replicas-forgot-which-history-was-the-chains.md). Two disks were replaced in turn while a halted chain's plant was unheard, and the plant was restored.
At the fork both new replicas deleted what they had copied from behind the gap. The third disk then died with the only copy. If all three had been replaced, the refusals went in a circle.

**Cause.** A replica with no memory kept and trusted only the spans that it held on opening, and an emptied one holds none.

**Fix.** What it copies before it hears a plant or learns of a fork counts as held on opening.

**Cost.** Until then it walks its held spans at each change of its store. Copies that it makes later are still dropped if it has taken the wrong plant for the chain's own.

Ending the circle uncovered [advice that deleted the held data](../forks/held-data-was-called-the-new-plants.md).

**Tests.** `ForgottenHistory.TheyKeepWhatTheyCopiedBeforeAnyPlantWasHeard`, `ForgottenHistoryFromInsideTheGap.ReplicasThatAreAllEmptiedKnowItByWhatTheyCopied`.
