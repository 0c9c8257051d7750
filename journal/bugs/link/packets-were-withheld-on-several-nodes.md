# Packets that several nodes had withheld were of no use after a restart

**Found by** the simulator, in one seed of 20,000: all the packets of a span had crossed, and the office never had the span.

**Cause.** A landing node sends a lagging replica no packets, but the shards that its own replica solves. A restart forgets whom it owes them, which is harmless if that replica has every packet.
But the diode delivered to each node in turn. Each replica was left with other packets, and none with enough. The catch-up needed a further turn.

**Fix.** A node withholds packets only once the chain's files have landed on no other replica's node for half a second.

**What failed on the way.** Without the half second, two nodes each withheld their first file, before they had heard of each other.

**Cost.** Behind such a diode, a lagging replica gets all packets, and its queue may go to the disk.

**Test.** `LaggingReplicas.GetEveryPacketIfFilesLandOnSeveralNodes`.
