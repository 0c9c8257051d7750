# Held writes of a restored plant undid corrections

- **Found by:** Reading the rule for the seam against interims, before any release had them.
- **Showed as:** A plant is backed up while it holds writes. It moves them into its history, and one is corrected. The plant is then restored, and moves them again. After the ruling, the old value was back.
- **Cause:** The office takes all that follows a cold election to have been asked for after the restore. Held writes follow the election, but may be older.
- **Fix:** A notice says whether its node has run since the interim began. If one has not, the election counts as warm, so the seam covers those writes, and `conflicts` lists any that lose.
- **Tests:** `Holding.WritesThatWereHeldBeforeAStartFollowNoColdElection`, and `test_held_writes_in_a_backup_undo_no_correction`.
