# One node on another plant's disk stopped the two good nodes

**Found by:** An independent test of the plant. A spare machine with another substation's data had the higher term, won, and both good nodes stopped with `log_diverged`.

**Cause:** The gate and the vote compared only terms and positions.

**Fix:** Messages and reports carry the lineage. A stranger never passes its gate, and stops once both peers agree against it. To the others it is an empty disk, and its addresses are not taken.
A second independent test showed the bug again with a disk that had sealed no file, and so had no lineage. Such a node now takes it from its log's first entry, once a later proposal shows that to be committed.

**Cost:** None.

**Test:** `Sealed/ForeignDisk.*`.
