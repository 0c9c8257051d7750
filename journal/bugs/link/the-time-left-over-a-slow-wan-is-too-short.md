# The time left over a slow WAN is too short

**Found by** a run of 150,000 samples a second through a gateway, on a WAN of 9 Mbit/s. A backlog of 1.5 GB took 2,169 s, and all rows were equal. The time left was too short by up to two fifths, and was often missing. The share done fell back several times.

**Likely cause.** The estimate divides the bytes that wait by the rate at which they cross, and leaves out the new data that queues behind them. That is by reading. Why the share fell is not traced.

**Still open.** No fix was tried.

**Test.** `ThroughAGateway.KnownBugTheTimeLeftOverASlowWanLeavesOutNewData`, which is shown 29 s for a true 40.
