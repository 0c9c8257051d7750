# An office that split in mid-turn needed a further turn

**Found by** the simulator, whose split was then moved to before the turn to avoid it.

**Cause.** A node let a parcel go once every replica that it could reach had taken it. In a split that is its own replica alone, so each replica was left with other shards, and none with enough.

**Fix.** A parcel that a replica has taken stays in the queue until a majority has had it. The simulator splits the office in mid-turn again.

That left two ways to the same end, each in about one seed of 10,000 ("the office lost some"). A node that had left the chain still counted towards the majority of a parcel of solved shards.
And once a split ended, each node gave its parcels to the first peer that it heard, and let them go 100 ms before it heard the other. Now only the chain's replicas count, and for 3 s
after a split a parcel waits for all of them.
One more seed of 3,000 then showed that a node which had deferred all its files never saw the split, since it looked only while it had parcels. It now looks at every tick.

On real processes, three office nodes were cut off from each other 6, 8 and 11 s into a catch-up of 20 s, with the diode delivering to one of them or to all. The diode then went dead for good.
Each time the office was current within 2 s of the split's end, with every row.

**Cost.** While two replicas are away, what the third takes also waits in the queue, within `office.spool_max`.

**Tests.** `ForwarderTest.WhatIsOnTheDiskWaitsThroughARestartForAnyReplica`, `ForwarderInASplit.*`, and the simulator: without the fix, one of 50 such splits lost packets.
