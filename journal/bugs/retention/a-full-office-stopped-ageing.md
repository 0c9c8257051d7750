# A full office expired one file and no more

**Found by** an independent test of the operator's tools.

**Symptom.** With all three disks full, the first file expired, and the rest stayed for good.

**Cause.** The plant's time counted toward the rows' age only while the store's own last write had found no room. Expiry's write of the ledger succeeded, the spool took the freed room, and the store never wrote again.

**Fix.** It also counts while the disk is as low as `disk_filling` says: under 1 GiB and under 5% free.

A test of the fix then found that `weir retention` left that time out, and said that it would erase nothing. Replicas now report that they are full, and the preview counts the plant's time if any is.

**Cost.** A halted chain on such a disk goes on expiring whole files.

**Test.** `Retention.TheRowsOfAFullOfficeAgeAlsoIfSomethingElseTakesTheRoomThatIsFreed`, `RetentionControlTest.ThePreviewCountsThePlantsTimeIfAnyReplicaIsFull`.
