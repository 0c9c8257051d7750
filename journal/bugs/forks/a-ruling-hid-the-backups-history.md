# A ruling at an emptied office hid its backup's history

An independent test of the operator's tools found it.

**How it showed.** An office was started empty, and gave up its gap. The next backup succeeded, and a restore then showed none of the old
rows, though their files were there.

**Cause.** The backup took the office's new break, which ended the first era before all that the backup had.

**Fix.** If a break would hide rows of the backup, the chain begins again, and the old one moves to `earlier/`. A backup that 0.2.0 left
in that state is split in the same way. An office that has had no command since it was emptied does not replace the backup's directory.

**Cost.** The chain is copied once more.

**Test.** `AsideTest.AnEmptiedStoreThatHasGivenUpItsGap*`.
