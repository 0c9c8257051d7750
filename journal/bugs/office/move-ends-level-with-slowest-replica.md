# A move off a dead node ended level with the slowest replica

**Found by** an independent test of the office.

**Symptom.** One replica was far behind on a full disk, and another died. The office dropped the dead one as soon as its successor had the slow one's
position, so only one node had what had been shown. When that one lost its disk, reads went back.

**Cause.** The newcomer had to be level with any open replica.

**Fix.** It must be level with the furthest, or within 2 s of the plant.

**Cost.** Such a move ends later during a catch-up.

**Test.** `OneOffADeadNodeEndsOnlyLevelWithTheFurthestReplica` in `moves_test.cc`.
