# A third copy kept a ruling waiting

**Found by** the simulator, in one seed of 2,500, once queued packets were kept through a fork.

**Cause.** A replica does not copy from its peers what waits in a queue for it, and a third copy gives way to the others. A forked chain's
queue does not move, so the replica stayed behind, and a ruling needs the replicas to be level.

**Fix.** On a stopped chain a replica always copies what its peers have applied.

**Test.** Only the simulator shows it: seed 21781 failed just before this change, and passed with it. Three scripted tries, with a replica that was
cut off, full, or both, passed without the fix too, and were not kept.
