# A frozen plant node took writes under a revoked token

**Found by:** A reading of the office's journal, which has the same lease. A node that was frozen and then cut off woke, and for 3 s believed that it knew all revocations.

**Cause:** It counted the leader's reports from when it read them, and they had waited in its socket. A deposed leader went by its role alone.

**Fix:** Each report echoes the time of the receiver's own last report, and counts from that time. A leader needs its lease. Otherwise the node goes through the log before it takes the write.

A machine whose clock stands still while it is suspended cannot tell, and keeps what was left of its 3 s.

**Cost:** A write takes one more round in a node's first second, and while a leader's lease has lapsed.

**Test:** `Strangers.ReportsThatWaitedForAFrozenNodeVouchForNoToken`.
