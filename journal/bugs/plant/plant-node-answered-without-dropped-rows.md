# A plant node answered without rows that its peers had

**Found by:** An independent check of a storm's record. A node that had once dropped files for a full disk gave other sums than its peers, for good. Its `spans_evicted` also named a range that it still had.

**Cause:** Each node answered from its own store. The alarm was raised when an eviction began, and that one had failed.

**Fix:** A node sends its queries to the peer that keeps most, and refuses to be pinned while such a peer is in step. The alarm goes by the store's floor.
A second independent test got a short answer just after a restart. The node now waits for its peers' first reports, and for up to 5 s for a peer that is starting or in an election.

While the only node that had the rows was down, the others still answered without them. So a node refuses just the reads that may reach a dropped row, as a mark's reads are refused after retention,
unless each peer last reported that it had dropped as much. A first version counted only a peer that had kept more for 5 s, to spare a plant whose equal disks all drop files. That left out the rows
of a node that died within those 5 s or before the others' disks filled, and they came back when it did. The exception is gone.
Hiding on the third node what two have dropped was not chosen: it would hide the only copy.

**Cost:** One node may serve all of a plant's scans. When it dies, the others refuse queries for up to 3 s, which is the time to notice, and queries of old times until it is back or replaced.
At a plant whose disks are too small for its retention, any node's death soon has that second cost.

**Test:** `test_a_node_that_has_dropped_files_answers_with_the_rows_that_its_peers_have`, `FullDisk.NoRangeIsCalledDroppedWhileItIsStillThere`, `FullDisk.ANodeThatHasDroppedFilesAnswersAtNoMomentOfARestart`,
`FullDisk.AReadThatMayNeedRowsThatOnlyADeadNodeKeepsIsRefused`, `FullDisk.SoIsOneWhenThatNodeDiesAsTheOthersDropThem`, `FullDisk.ADeadNodeStopsNoReadUntilTheOthersDropWhatItHas`.
