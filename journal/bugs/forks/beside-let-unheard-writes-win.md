# `--order beside` let unheard writes win

**Found by** a test of the manual's promise, with the other plant's link down before the ruling. What it saved meanwhile replaced the chain's samples once it came, and `conflicts` listed nothing. So did writes from before `--until`. No release has the bug.

**Cause.** A seam ends no later than the newest head that the office has heard. The ruling did not check that this head reached as far as the operator had declared.

**Fix.** It names the risk `unheard-writes` until the other plant has been heard up to `--until`. Without `--until`, its head must be at most 3 s old, both by its stamp and by its arrival.

**Rejected.** A seam with no last position, which only the stamps end. Expiry, rollups and admissions all take that position as the bound of what is in doubt.

**Left.** Without `--until`, a fast clock can hide a steady delay of the files that is no longer than its lead. `--until` compares one clock with itself, and has no such case.

**Tests.** `OrderOfHistories.BesideWaitsForWhatTheOtherHasSaved` and the three after it. `NorDoesAReplicasClockHideOne`, whose files are always 12 s late, now accepts the risk, and so does the simulator's operator if a clock is wrong.
