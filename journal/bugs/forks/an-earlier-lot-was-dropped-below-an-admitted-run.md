# An earlier lot of late files was dropped below an admitted run

- **Found by:** An independent test of the fixes to forks.
- **Showed as:** An old history's later files were admitted, and the office was restored. Its earlier files then came, and in 3 of 11 runs the first write was lost with no alarm.
- **Cause:** A span counted as stored if it lay before the last boundary that its sender's head shares with the store. An admitted run puts that boundary far beyond the parting, though the store lacks what lies between. It showed only if the span came with a head that the replica could link to the run.
- **Fix:** What lies between a run and its parting counts as a gap, so such spans go to the pool.
- **What failed:** The first test only delivered the files, whose heads happened not to link to the run, so it passed without the fix. It now asks a replica about the span with each head that the plant can have sent it with. Without the fix the replica says that it has the span.
- **Test:** `AdmittedLots.AnEarlierOneIsKeptThoughALaterOneIsShown`.
