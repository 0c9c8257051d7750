# A restore took a stale copy of the directory

**Found by** an independent test of going back to 0.4.0. That release's backups left `directory.copy` as it was. Once `directory` was damaged, a restore used the copy without a word, and a bill lost its amendment.

**Cause.** The copy was trusted whoever had written last.

**Fix.** It counts only while the contents name their writer, which 0.4.0 takes out. Otherwise the restore stops, and says how to use the older copy knowingly.

**Limit.** A run of 0.4.0 that ends before it has completed any chain leaves the writer there.

**Test.** `OfficeBackupTest.ACopyOfTheDirectoryThatRelease040HasLeftBehindIsNotUsed`.
