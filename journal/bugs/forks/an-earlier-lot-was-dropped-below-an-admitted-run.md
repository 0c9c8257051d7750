# An earlier lot of late files was dropped below an admitted run

- **Found by:** An independent test of the fixes to forks.
- **Showed as:** An old history's later files were admitted, and the office was restored. Its earlier files then came, and in 3 of 11 runs the first write was lost with no alarm.
- **Cause:** By reading: a span whose head is not known yet counts as stored if it lies before the end of an era with its election. An admitted run may begin far after its parting.
- **Fix:** What lies between a run and its parting counts as a gap, so such spans go to the pool.
- **What failed:** Under a virtual clock the loss did not show, so the test checks the gap itself. On real processes it showed in 1 of 12 further runs without the fix, and in none of 12 with it. That is too few to prove that this was the cause.
- **Test:** `Admitting.AnEarlierLotIsKeptThoughALaterOneIsShown`.
