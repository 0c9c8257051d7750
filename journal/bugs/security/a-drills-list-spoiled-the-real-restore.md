# A drill's list spoiled the real restore

**Found by:** An independent test of the fix, before its release.

**Symptom:** Spare machines had practised with `--keep admin`. The real restore on them refused the other tokens, and left the source with no key.

**Cause:** A second restore took all that the first had left out for revoked.

**Fix:** It takes only what a command revoked, and says so. The same holds for data folders that are moved to such machines.

**Test:** `test_what_a_drill_left_out_can_be_kept_in_a_later_restore`.
