# A restarted node elected itself within the leader's lease

**Found by** the simulator, in one seed of about 12,000: a node held its lease after a later leader had been elected.

**Cause.** A lease rests on a follower's promise to vote for nobody for a while, and a restart renews that promise. But a restarted node first stands after one to four ticks, and a candidate votes for itself.
If the third node had not heard the leader lately, that made a quorum. For a fraction of a second, the old leader could call a history complete that lacked the new leader's writes.

**Fix.** A node does not stand while that promise lasts.

**Cost.** A node that restarts just as its leader dies stands up to five ticks later.

**Test.** `Lease.ANodeThatHasJustRestartedDoesNotElectItselfWithinIt`.
