# An override just after a start was forgotten

**Found by** a full run, in which `test_a_backup_from_before_a_replacement_is_restored` failed once.

**Symptom.** `weir override` said that the directory no longer waited. But the node then raised `directory_waiting`, and no command worked until the override was repeated.

**Cause.** The command vouches for the node's disk, and opens the gate of the directory's log. It reported success if either worked, and the log is open only once the node has heard half of the office.

**Fix.** The node keeps such an override until its log is open.

**Test.** `RollCall.AnOverrideCountsThoughTheDirectorysLogOpensOnlyAfterIt`.
