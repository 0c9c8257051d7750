# A halt seemed to end in a rolling restart

**Found by** an independent test of the webhook. With the diode dead, restarting the replicas one by one ended `gap_unsent`, and its code was gone.

**Cause.** A replica judges a gap by the plant's newest manifest, and a restarted one has none.

**Fix.** Until it has one, it takes over the alarm of a peer that has halted at the same position.

**Cost.** None. If all three restart at once, the chain is only `silent` until a file comes.

**Test.** `LinkAlarms.AHaltAndItsCodeOutlastARollingRestartWhileTheDiodeIsDead`.
