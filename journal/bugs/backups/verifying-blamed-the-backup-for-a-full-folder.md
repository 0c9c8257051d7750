# `verify-backup` blamed the backup for a full temporary folder

An independent test of the operator's tools found it.

**How it showed.** It called a sound journal faulty, and said to move it out.

**Cause.** The journal is read from a copy, and any failure of that copy counted as a fault.

**Fix.** A failure to write the copy ends the command with that cause, and with no verdict.

**Cost.** None.

**Test.** `AsideTest.AFullScratchFolderIsNoFaultOfTheBackup`.
