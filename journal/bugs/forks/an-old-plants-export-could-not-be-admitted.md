# An old plant's export could not be admitted

- **Found by:** An independent test of the core.
- **Showed as:** The old plant had exported a gap, and the disk arrived after `new-lineage --accept old-gap`. `weir import` was refused, so those samples could never show. The same range could be admitted if it came through the diode.
- **Cause:** An export of an ended history was offered only to the earlier eras, which have no place for a range that was given up.
- **Fix:** What they do not take goes the way of late files, into the pool. The import succeeds once a replica has all of it.
- **Test:** `Import.AnExportFromBeyondWhereARulingEndedItsHistoryCanBeAdmitted`.
