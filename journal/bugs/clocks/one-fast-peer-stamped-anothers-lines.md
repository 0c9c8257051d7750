# One fast peer stamped another node's lines

**Found by:** An independent test of the plant's shared clock. With one node down, a restarted node with a right clock stamped lines without a time an hour ahead, by its one peer's clock.

**Cause:** Of only two clocks the later counted. That suits manifests, which the office can correct, but a sample keeps its time for good.

**Fix:** Until a node has heard both peers, it stamps lines by its own clock.

**Cost:** With one node down since its start, a node with a wrong clock stamps its own lines wrongly, as it always did. Two clocks cannot say which is right.

**Test:** `ThreeClocks.OnePeerAloneDoesNotStampAnothersLines`.
