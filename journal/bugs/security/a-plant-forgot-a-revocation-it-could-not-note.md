# A plant node forgot a revocation that it could not note

**Found by:** An independent test of the operator's tools.

**Symptom:** The volume of the file `revoked` was full for some seconds while a token was revoked. The command succeeded, with no alarm. After a restore of the data, the token wrote again on that node.

**Cause:** The file was written only when it had a new line, and a failure was only logged. The office already tried again, and raised an alarm.

**Fix:** A plant node does the same: it tries each second, and raises `access_unsaved` meanwhile. After a restore, one node whose file has the line is now enough for all three.

**Test:** `test_a_revocation_is_noted_as_soon_as_its_file_can_be_written`.
