# One damaged file stranded the rest of an archive

An independent test of the operator's tools found it.

**How it showed.** A damaged file, whose range had expired at the office, was moved out as `verify-backup` advises. The next run moved
the whole chain to `earlier/`, hole included. A restore showed only the rows before the hole, and verifying failed for ever.

A second tester got the same with files that had waited behind a gap for longer than the retention.

**Cause.** The hole was taken for the backup's end, and the folder was renamed whole.

**Fix.** Each run splits every folder of `earlier/` at its holes, so that each folder restores whole. That also mends what 0.2.0 left.
The runs stay apart, since the lost file may have corrected older rows. A run that finds files missing from `earlier/` fails once, so
that the loss does not pass unseen.

**Cost.** Each run opens every file of `earlier/`.

**Test.** `AsideTest.AFileThatIsMovedOutAfterTheStoreErasedItCostsOnlyItsOwnRows`.
