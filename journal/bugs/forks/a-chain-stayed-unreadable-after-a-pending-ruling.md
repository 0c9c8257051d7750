# A chain stayed unreadable after a pending ruling

**Found by** an independent storm, once. A script that aimed at it did not show it, but random orders of faults in the office's test world did, in 5 runs of 200.

**Symptom.** A chain had two lineage breaks. A third `new-lineage` succeeded while one replica's disk was full, but the break did not finish. The second replica was then restarted, and the third emptied.
Both stayed `gated` for good, with no alarm, and the first said that a new lineage was being started.

**Cause.** A replica opens its gate only once it has checked the ends of the chain's earlier histories, and it made no such check while a further break was pending. But finishing that break takes two open replicas.
So it needs an earlier break, and two restarts after the ruling has reached both disks and before its break. That is mostly a tenth of a second, unless a node is slow to hear of the ruling.

**Fix.** The ends are checked whenever the store has all the breaks that are on record. A pending one changes none of them. The replicas still answer nothing until it is finished, as at a chain's first break.

**Tests.** `pending_ruling_test.cc`. Its storm passed 600 seeds, with full disks, pauses, restarts and one old or empty disk.
