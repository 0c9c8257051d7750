# A death during growth made a chain unreadable

**Found by** an independent test of the office. A growing chain had two replicas for as long as the third took to copy, and a read needed both.

**Fix.** Both new nodes copy at once, and join a moment apart. If one of two replicas goes down, the joining node takes its place at once,
since the other has all that was shown.

**Rejected.** Going back to one replica would keep reads going too. But that replica has no peer to tell it that its disk is old.

**Cost.** A move has one more field in the directory. The first node sends both copies at the same time.

**Test.** `Gate.ANewNodesDeathAtAnyMomentOfAGrowthLeavesTheChainReadable`.
