# A read went back after its chain had moved to the witness

**Found by** the simulator, in one run of 1,500.

**Symptom.** One replica was far behind on a full disk. The chain moved off a second, and the third stopped answering. A read then showed position 44 after 48.

**Cause.** Three nodes know of each read: two replicas and a witness. Here the witness took the place of one of the two. To do without the other, it asked all nodes but that one and itself.
The node that had left had noted nothing, since it had been a replica. Witnesses started over when the number of replicas changed, and a move keeps the number.

**Fix.** They start over whenever the set of replicas changes.

**Cost.** After a move, every node has the chain read once. Until then the witnesses cannot speak for a dead replica.

**Test.** `NothingGoesBackAfterAChainHasMovedToItsWitness` in `witness_test.cc`.
