# A full plant never dropped a file again, and a new node never joined

**Found by:** An independent test of the plant. After a flood, each node logged that it was dropping a file every 2 s, and dropped none. And a node that started empty, on a disk no larger than its peers', filled up and stayed gated.

**Cause:** Dropping a file first writes a ledger. The first one spent `store/reserve`, which was made again only with four times its size free. A joining node had applied nothing, so by its log time no file was old.

**Fix:** The reserve is taken back straight after the ledger is written, and is sized by the names' real length. A node drops as many files at once as it needs. It goes by the sender's notes, which reach a joining node in the leader's reports.
The first test of that still hung: the copy took every byte that was freed, before a ledger could be written. A catch-up now pauses while the node has no room for writes.

A second independent test held the dropped files open with a slow query. They freed nothing, so the node dropped the shortfall again every 2 s, and 114 MiB of history became 2. Files that are dropped but still held now count as freed.

A catch-up that failed once also turned to the peer that had dropped more, and so gave up the node's own files. It now tries the better peer for 30 s first.

**Cost:** A catch-up can take 30 s longer when the peer that keeps most cannot serve it.

**Test:** `FullStore.DropsFileAfterFileThoughWritersTakeAllThatIsFreed`, `FullDisk.ANodeThatJoinsOnASmallDiskDropsOldFilesAsItCopies`, `FullDisk.ACatchUpThatFailsOnceDoesNotTurnToThePeerThatKeepsLess`, `FullDisk.FilesThatAQueryHoldsAreNotDroppedInVainAgainAndAgain`.
