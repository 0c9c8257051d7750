# In an office of three, a restart beside a dead node stops reads (open)

**Found by:** The project's own tests of gates.

**Symptom:** Node C is dead, and B restarts. Queries get 503, with an alarm, until C is back or an operator overrides the gate.

**Cause:** B's disk may be old, and only C can say what the two of them have shown.

**Why it stays:** Any two nodes that have not restarted answer queries. So this can happen while B restarts, as far as A can tell: A is cut off, C returns from a partition, B and C show new rows, C dies, and B starts on an old disk. A and B then hold exactly what they hold after a plain restart. To answer in one case is to answer in both, and the second shows less than before. A mark on B's disk does not help, since an old disk has an old mark.

**The only way round:** B promises A to answer nothing with C alone, until A releases it. A plant fences a node out in that way. That moves the outage to another pair of faults: C returns from a partition while A is down, and two sound nodes answer nothing. The roll call that vouches for B's directory would need the same fence. This was not built. A fourth node ends both outages.

**Test:** `Gate.KnownBugInAnOfficeOfThreeARestartBesideADeadNodeStopsReads` is expected to fail.
