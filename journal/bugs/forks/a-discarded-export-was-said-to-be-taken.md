# A discarded export was said to be taken

- **Found by:** An independent test of the fixes.
- **Showed as:** The export of an ended history was imported, discarded, and imported again. `weir import` exited with 0, but nothing was kept.
- **Cause:** A replica tells its gateway that it has a discarded span, so that it is not sent again. The import took that for its answer.
- **Fix:** The import also asks whether a span was discarded, and fails if so. That covers the export of a gap that was given up, too.
- **Rejected:** Keeping it again. A replica cannot tell an import from a peer or gateway that missed the discard.
- **Test:** `Import.AnExportThatWasDiscardedIsNotSaidToBeTakenAgain`.
