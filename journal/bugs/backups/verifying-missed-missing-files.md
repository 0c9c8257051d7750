# `verify-backup` missed files that were gone

An independent test of the operator's tools found it.

**How it showed.** With all files of a folder in `earlier/` deleted, it printed "0 rows, 0 files, sound". It also missed held files, a
whole folder of `earlier/`, and a lost `extent`.

**Cause.** Folders of `earlier/` had no `extent`, a missing one meant that nothing was expected, and nothing listed the folders.

**Fix.** Every folder gets an `extent`, whose version 2 also lists held files. A new file, `contents`, lists the folders. The first run
of this release adds both to an older backup.

A test of that fix found that a folder which had been archived on purpose stayed a fault for ever, and that a copy of one was taken to lack the
other chains. The next run now reports such a folder once and strikes it out, and each folder says what it is.

A review of the tests found that a missing `retention` file had been excused, since many backups have none. Without it, a restored office no longer knows which rules have
erased rows. `extent` now says whether the folder had one.

**Cost.** Two formats.

**Tests.** `AsideTest.Verifying*`, `OfficeBackupTest.TheLossOfAChainsExtentIsAFault`, and
`test_verifying_finds_that_a_folder_of_earlier_is_missing`.
