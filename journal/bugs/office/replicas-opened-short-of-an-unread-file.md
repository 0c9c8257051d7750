# Replicas opened short of a file that none could read

**Found by** an independent test of the fixes for bad sectors.

**Symptom.** All three replicas restarted while their oldest file gave EIO. A query then got a count of 0, where it had had 1,200.

**Cause.** The gate compares positions, and all three stood at the start of that file.

**Fix.** A gate stays shut while its store stops at a file that the disk has failed to read. A peer's copy, a resend or a later read that works opens it, and so does `weir override`.

**Cost.** If the file never reads again on any replica, the chain answers nothing until it is resent or overridden.

**Test.** `BadSpanFile.OnAllNodesForAWhileTakesNoRowBack`.
