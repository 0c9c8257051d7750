# A plant's commands without a leader were not audited

**Found by** an independent test of this release's fixes to the plant.

**Symptom.** `weir override` or `weir replace` succeeded on a waiting node, which then restarted. The audit never showed it.

**Cause.** The row waited for a leader in memory.

**Fix.** It waits in the file `unaudited`, and the command answers once that is written.

**Cost.** A crash just after the row is saved repeats it. On a disk that takes no write the command still works, since it may be what ends the fault, and its row waits in memory.

**Test.** `Strangers.CommandsThatEndAWaitAreAuditedThoughTheirNodeRestartsFirst`.
