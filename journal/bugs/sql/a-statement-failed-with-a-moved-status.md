# A statement failed with "Status accessed after move"

**Found by** a crowd of 30 readers beside a slow chain: 23 of 91 statements got that error.

**Cause.** A statement that gives up on a slow source during its trial ends with an error, waits outside, and begins anew. The error was moved out of the list of the trial's frames,
and the early return left its husk there. The next attempt read the husk instead of its worker's answer.

**Fix.** Taking the error empties the list. Every other `WEIR_ASSIGN` of a moved value was checked: each moves a local or a parameter that is not used again.

**Test.** `test_a_statement_that_gives_up_during_its_trial_begins_anew`.
