# A restore was silent on a damaged ledger

**Found by** an independent test of the operator's tools.

**Symptom.** A folder with a damaged `ledger` restored with fewer rows, and `weir restore` said nothing. Only `weir verify-backup` did.

**Cause.** A restore checked only span files. A damaged `retention` also took the place of the note that the store is a restored one, so rows that may have expired were not refused.

**Fix.** Both are checked, left out if they are damaged, and named, as span files are. Another test found the converse: verifying did not read `complete-through`, on whose bad sector a restore then failed. It now reads every file that a restore copies.

**Cost.** None.

**Test.** `BackupTest.ARestoreNamesADamagedLedgerOrListOfRules`, `OfficeBackupTest.ABadSectorInAnyFileThatARestoreCopiesIsAFault`.
