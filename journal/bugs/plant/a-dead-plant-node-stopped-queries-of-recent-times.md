# A dead plant node stopped queries of recent times

**Found by:** A reading of the fix for rows that only a dead node keeps.

**Symptom:** A plant's disks hold about a day, so it drops old files all the time. One node dies. As soon as the others have dropped another file, a query of the last minute gets 503.

**Cause:** The node refused all times that a dropped file might have, and took those to reach 26 hours past its writing, as a mark's guard does for rows of which nothing else is known.

**Fix:** It notes the latest sample of the files that it drops, and refuses only up to the latest that the silent peer may still have. After a restart it no longer knows, and uses the wider bound. Each silent peer now has its own guard, since their bounds may differ.

**Test:** `FullDisk.ADeadNodeStopsNoReadOfTimesAfterTheDroppedSamples`, `FullDisk.NorForASampleFromTheFutureThatAllHaveDropped`.
