# One bad disk held up a ruling

**Found by:** An independent check of a record of requests against the promises.

**Symptom:** With one replica's disk hung, `new-lineage` succeeded. From then on every query of the chain got 503 and no data was taken, for as long as the disk hung. `office.replace_after` did not move the replica.
If a disk had hung or filled before the fork, the command was refused instead, since the replicas "do not agree yet".

**Cause:** A ruling and its break waited for every open replica to be level, though a majority is enough. A replica on a bad disk stays open, and never becomes level. Moves wait for the break.

**Fix:** A replica counts as down for a ruling if its node is stuck, or if it has stayed behind for 30 s in which no replica moved. That is as safe as a node that is down. Sound replicas are still waited for, since one may be about to
store the last of the old history.

The full disk showed a second fault. Its replica held files behind a gap that only it had, so the command warned that it would delete the only copy. What a majority has applied no longer counts as held.

The hung disk showed a third. Its node never heard of the ruling, so the status went on saying `forked`, and hid the resend code of the new history. Such a report is now left out, there and in choosing where files go.

**Cost:** Beside such a disk, the chain is unreadable for up to 30 s after the ruling.

**Left:** A test of this fix found that one death then stops reads, until that node or the room is back. The replica that was passed over stays between two lineages, where it confirms no read.
What it has may go beyond where the ruling ended the old history, so its position would be no safe point for an earlier read. No fix has been tried.

**Tests:** `RulingBesideABadDisk.*`. `RulingBesideAFullDisk.KnownBug*` shows what is left.
