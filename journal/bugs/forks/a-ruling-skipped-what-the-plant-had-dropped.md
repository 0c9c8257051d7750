# A ruling skipped what the plant had dropped

**Found by** an independent test of the operator's tools. A fork waited until the plant had expired the start of its new history. `new-lineage`
named no risk, and the chain went `live` with 270 of 380 samples.

**Cause.** The new lineage begins where the plant's files do, and no risk covered that.

**Fix.** The ruling is refused unless `lost-start` is accepted, and names the positions.

**Test.** `LostStart.ARulingNamesWhatTheNewPlantHasAlreadyDropped`.
