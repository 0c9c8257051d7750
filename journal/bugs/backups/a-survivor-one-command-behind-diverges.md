# A survivor that was one command behind the backup counted as diverged

- **Found by:** An independent test of the fixes to backups.
- **Showed as:** A node was down for the last command before a backup, and outlasted the restore of the others. They raised `directory_diverged`, and a chain was unreadable.
- **Cause:** A restore lowers the directory's version by one, so that it yields to a survivor with the true copy. It then ties with the copy from before the last command. Two copies of one version with different audit trails count as parted.
- **Fix:** A restored node that hears such a copy goes back to the version of its last command, unless it also hears a later copy. The survivor is then a plain ancestor. The two ignore each other until that moment, so neither answers by the older directory.
- **Weighed:** Not lowering the version would make the common survivor, which has the true copy, tie instead. Letting the survivor adopt a copy of its own version would leave its log to build on the old one.
- **Cost:** `directory_diverged` is raised only once it has held for five seconds.
- **Test:** `test_a_survivor_that_is_one_command_behind_catches_up`, and `OfficeBackupTest.AVoterThatMissedTheLastCommandCatchesUpWithTheRestoredOnes`.
