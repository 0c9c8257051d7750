# `weir restore` was silent on a damaged journal

**Found by** an independent test of the operator's tools.

**Symptom.** With one bad byte in a backup's journal, the restored office lacked up to a minute of rows. The command said nothing, and no gap showed, since they were the last.

**Cause.** It checked only the spans and ledgers that it copied. A node cuts its journal at damage as it starts. A file that was missing went unnamed too.

**Fix.** It first runs the check of `weir verify-backup` without decoding sealed rows, and prints each fault, such as the positions that are lacking. That check now names a damaged journal too.

**Cost.** Each file's header is read once more.

**Test.** `BackupTest.ARestoreNamesWhatADamagedJournalOrAMissingFileTakesAway`.
