# A bad sector ended a restore

**Found by** an independent test of the operator's tools.

**Symptom.** One file of a backup gave EIO. `weir restore` ended there, before the later files, the other chains and the directory. A flipped byte was named and left out.

**Cause.** Any error of the copy ended the restore.

**Fix.** After a failed copy the file is read again. If that fails too, it is named and left out. An error of the target still ends the restore, and so does an outage of the volume.
Going by `is_bad_sector` alone was not enough, since its probe writes, and a backup may be mounted read-only. There, a second unreadable file in a row counts as an outage.

**Cost.** One more read of a file whose copy has failed.

**Test.** `BackupTest.ARestoreGoesOnPastAnUnreadableFileButNotAnOutageOrABadTarget`.
