# The labels of a full file could outgrow its head

**Found by** an independent reading of the link. It was not seen on real processes: it needs a very long window of tiny spans.

**Cause.** A file was bounded at 4,096 packets, from when each had one term. With eight terms each, their labels pass the 1 MiB of a head, and the leader would have aborted.

**Fix.** The bound counts terms.

**Cost.** None.

**Test.** `FileRoom.TheLabelsOfAFullFileFitInItsHead`.
