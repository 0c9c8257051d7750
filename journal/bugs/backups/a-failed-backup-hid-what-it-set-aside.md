# A backup whose volume filled never said that it had used `earlier/`

**Found by** an independent test of the operator's tools.

**Symptom.** The run moved rows aside, failed, and printed only that it could not write its mark. So nobody knew that the main folder lacked those rows.

**Cause.** The command went on to the next replica, and reported only the last try.

**Fix.** It reports the failed tries too, also when a later one succeeds.

**Test.** `test_a_backup_that_runs_out_of_room_says_what_it_has_set_aside`.
