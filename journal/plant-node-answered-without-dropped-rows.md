# A plant node answered without rows that its peers had

**Found by:** An independent check of a storm's record. A node that had once dropped files for a full disk gave other sums than its peers, for good. Its `spans_evicted` also named a range that it still had.

**Cause:** Each node answered from its own store. The alarm was raised when an eviction began, and that one had failed.

**Fix:** A node sends its queries to the peer that keeps most, and refuses to be pinned while such a peer is in step. The alarm goes by the store's floor.
A second independent test got a short answer just after a restart. The node now waits for its peers' first reports, and for up to 5 s for a peer that is starting or in an election.

While the only node that has the rows is down, the others answer without them. Refusing then would stop all queries for as long as one node is dead, over rows that the manual lets a full disk drop.

**Cost:** One node may serve all of a plant's scans. When it dies, the others refuse queries for up to 3 s.

**Test:** `test_a_node_that_has_dropped_files_answers_with_the_rows_that_its_peers_have`, `FullDisk.NoRangeIsCalledDroppedWhileItIsStillThere`, `FullDisk.ANodeThatHasDroppedFilesAnswersAtNoMomentOfARestart`.
