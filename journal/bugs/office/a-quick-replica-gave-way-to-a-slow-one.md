# A quick replica gave way to a slow one

**Found by** [a measurement on separate machines](../../full-links.md#left-open), in which one catch-up took 126 s and not 88. On one machine, a port of 3 Mbit/s for one replica and 30 for the other showed it again.
The quicker one got nothing for over 30 s, and the chain took 79 s to be current.

**Cause.** The third copy is the replica with the longest queue, or the planned one if the queues are about level. While packets come far faster than either peer takes them, the queues are level however much the peers' speeds differ.
Once the quicker one has given way, its queue is the longer, so it stays the third copy.

**Fix.** The node that holds the packets counts what each replica has taken in this catch-up. A third copy does not give way while a peer with a queue has taken under half as much. The same run now takes 32 s.

Never giving way to a peer of the same chain was the simpler rule. But `weir plan` sizes a node's network for one copy going out, and that rule would have sent two.

The test of a replica that hangs could not have failed. Its landing replica had left a delivery unanswered, which alone kept the third copy fed. It no longer does.

**Cost.** None was seen. A path that slows down late in a catch-up has its earlier bytes to its credit, and is waited for until it stalls.

**Tests.** `ThirdCopyTest.*`.
