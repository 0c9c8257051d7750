# A list hid an earlier revocation from the next restore

**Found by:** A review of the fix for a drill's list.

**Symptom:** A token was revoked after the backup, and left out of the first restore's `--keep`. A second restore that named it brought it back.

**Cause:** A revoked entry and one that a list had left out were the same bytes, and a second restore must pass over the latter.

**Fix:** Each node notes every end by a command in an entry of its own, which no list changes. It derives those from what it has, so they cover the commands of earlier releases too.

**Cost:** One more entry for each name that was ever revoked.

**Test:** `test_a_second_restore_keeps_what_was_revoked_before_the_first`.
