# The status said `live` while queries stood still

**Found by** an independent test of the whole system.

**Symptom.** Two replicas had full disks, or got no files. The status showed a lag of 0.02 s while queries were 45 s behind.

**Cause.** It described the replica that was furthest ahead, and took the least lag of any. A read needs two.

**Fix.** If the last replica of the furthest majority has fallen behind, by 2 s of lag or with an alarm, the status describes that one. No figure
is taken from a replica that is further than the one described.

**Tests.** `overview_test.cc`.
