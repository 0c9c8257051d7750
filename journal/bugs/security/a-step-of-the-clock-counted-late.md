# A token outlived a step of its node's clock by 2 s

**Found by:** The project's test of one wrong clock, on a busy machine.

**Symptom:** A node whose clock had just been set past a token's end answered that token with 200.

**Cause:** It asked Abseil for the time. Once that clock is calibrated, it counts processor cycles, and looks at the system's clock only every 2 s. On a quiet machine, the test ended before the calibration.

**Fix:** A token's end is set and checked by the system's clock.

**Test:** `test_a_step_of_its_own_clock_counts_at_once_on_a_node_that_has_run_for_a_while`.
