# A plant that went forward again could not fill a gap

**Found by** an independent test of the operator's tools.

**Symptom.** A plant was rolled back, and later put back on its first folders. When the office lost a file of the first history, it raised `gap_lost` with no code, though the plant had the range.

**Cause.** What an earlier era shares with the newest was taken as the least over all later breaks. The history between them had parted early, and the newest does not descend from it.

**Fix.** Each break names the era that its history parted from, so the histories form a tree. Only the breaks on the way between the two count.

**Test.** `Lineage.APlantThatGoesForwardAgainSharesAllOfItsFirstHistory`.
