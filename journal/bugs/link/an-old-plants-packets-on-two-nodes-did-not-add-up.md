# An earlier release's packets on two nodes did not add up

**Found by** a review of the fix for [a split in mid-turn](split-in-mid-turn-costs-a-turn.md).

**Cause.** When two nodes have both begun to solve a chain, one passes on what it has not finished. It did so only for the window code, and not for the shards of a plant up to release 0.3. Such a catch-up took up to twice as long.

**Fix.** The node also passes on the shards of its unfinished spans, and its unsolved packets. A node of release 0.4.0 ignores them.

**Cost.** Those bytes cross the office's network once.

**Test.** `SolverTest.AnEarlierReleasesPacketsOnTwoNodesAddUp`.
