# One failed read made a backup delete its only copy

**Found by:** An independent test of the operator's tools.

**Symptom:** A rule had erased rows at the office that the backup kept. One file of the backup gave EIO during one run. The run succeeded, the file was gone, and the backup verified as sound.
In a folder of `earlier/`, the same fault parted the rows after that file from their names.

**Cause:** A backup is opened as a store is, and a store does without a file that it cannot read, since a peer has it. So the run took the range for missing, copied the office's thinned file, and removed the other.

**Fix:** The run changes nothing after a failed read, and fails with the file's name. That is done where every read and change of the folder passes, so it holds for the small files too.
An independent test of that fix lost the file to a read that gave wrong bytes, and no error. So a file that fails its checksums is replaced only if the office has every row of its range.

**Cost:** A lasting bad sector fails each run until a person moves the file out, also where the office could supply it.

**Test:** `OfficeBackupTest.ARunThatCannotReadAFileFailsAndLeavesItThere`, `AsideTest.AFileThatSeemsDamagedIsReplacedOnlyIfTheStoreHasAllItsRows`.
