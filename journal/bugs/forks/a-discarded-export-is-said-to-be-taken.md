# A discarded export is said to be taken

- **Status:** Open. No fix has been tried.
- **Found by:** An independent test of the fixes.
- **Shows as:** The export of a history that a ruling has ended is imported, discarded, and imported again. `weir import` exits with 0, but nothing is kept, and `weir source admit` has nothing to admit.
- **Likely cause:** `Replica::take` counts a span of an old export as kept if the inlet answers `Holding::has`, which it also seems to do for a discarded one.
- **Test:** `Import.KnownBugAnExportThatWasDiscardedIsTakenAgainButNotKept`, which is expected to fail until the import is refused or kept.
