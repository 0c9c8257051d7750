# A frozen node takes files under a revoked key (open)

**Found by:** A review. A test seemed to show that such files change nothing, but it had left a gap before them.

**Symptom:** A machine is suspended so that even its wall clock stands still, and a key is revoked meanwhile. Files under that key reach it within 3 s of waking, before any peer's report. Queries then show their rows.

**Cause:** The node takes its peers' last reports for fresh, and no clock tells it otherwise.

**What failed:** A roll call without clocks. The door held each head and span until two replicas or a quorum had said, after its arrival, that they had no newer directory. That closed the hole. But a replica then stores nothing from the moment that it is cut off, and every tick waits for one more round trip. Nine of the office's first 700 tests failed with it, mostly those of forks and lone copies, in which a replica takes a file while it is alone. It was taken back, since it changes what survives a split for the sake of a far rarer fault.

**Left to try:** The same roll call where files come in, with those that it cannot confirm kept in `deferred/`, and again at the gateways' port. Those tests would then need another way to give one replica a file.

By reading, that variant cannot ride on the nodes' reports: an answer would take up to two report intervals for every file, and longer from an idle peer. It needs a call of its own, and was not built.

**Test:** `DeferredUploads.KnownBugTheyDoIfItsWallClockStoodStillToo` is expected to fail.
