# A survivor that is one command behind the backup counts as diverged

- **Found by:** An independent test of the fixes to backups.
- **Showed as:** A node was down for the last command before a backup, and outlasted the restore of the others. They raised `directory_diverged`, and a chain was unreadable.
- **Cause:** Probably that a restore lowers the directory's version by one, so that it yields to a survivor with the true copy. It then ties with a copy that is one version older.
- **Open.** No fix has been tried.
- **Test:** `test_a_survivor_that_is_one_command_behind_catches_up`, which is expected to fail.
