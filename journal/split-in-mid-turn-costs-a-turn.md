# An office that split in mid-turn needed a further turn

**Found by** the simulator, whose split was then moved to before the turn to avoid it.

**Cause.** A node let a parcel go once every replica that it could reach had taken it. In a split that is its own replica alone, so each replica was left with other shards, and none with enough.

**Fix.** A parcel that a replica has taken stays in the queue until a majority has had it. The simulator splits the office in mid-turn again.

**Cost.** While two replicas are away, what the third takes also waits in the queue, within `office.spool_max`.

**Tests.** `ForwarderTest.WhatIsOnTheDiskWaitsThroughARestartForAnyReplica`, and the simulator: without the fix, one of 50 such splits lost packets.
