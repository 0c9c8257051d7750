# One bad sector kept a node from starting

**Found by:** Independent tests of the plant and the office. A file that gave EIO ended a plant node at every start, and failed an office replica for good.

**Cause:** Recovery set aside only files that failed their checksums.

**Fix:** EIO on a read is marked as a bad sector (`base/damage.h`). Recovery treats it as damage in span files, the ledger, a plant's checkpoint, and a store's `breaks` and `retention`. A span file stays in place until a copy replaces it.
A lack of descriptors or rights is no damage.

The first version cut the replicated log after ten failed tries. A second independent test then failed the reads of all three nodes for 8 s, and every saved write was gone.
Now a node cuts only while both peers answer that their logs are whole. And EIO counts as a bad sector only if a new file beside it can be written and read, and the read then fails again.
An unreadable checkpoint is read again each second, and is not written over until a peer or the log has supplied its registers.
The first fix for an office's journal and state files was undone for the same reason: giving those up on every node at once took shown rows and revocations back. Now a replica cuts its journal, or forgets its `replica` file, only
while both peers are open, or after 10 s if they wait at their gates. Without the second case, a third test found all three waiting for each other after a whole restart.
A node that cannot read its directory, its access file or its keep list counts as down and writes none of them. It tries the file again each second, until a quorum of other nodes has told it what they know.
An office of one node has nobody to ask, and still refuses to start.

**Cost:** A sync for each read that gives EIO. A node with a bad sector in its log waits while a peer is down.

**Test:** `Office/BadStateFile.*`, `Files/BadSector.*`, `BadSector.InAnOfficesFileIsMendedFromAPeerAndTheFileKeptUntilThen`, `Substation.ReadsThatFailForAWhileOnTwoNodesLoseNoWrite`, `Substation.CheckpointsThatCannotBeReadForAWhileLoseNoRegister`, `test_a_bad_sector_is_mended_and_a_disk_that_reads_nothing_is_left_alone`.
