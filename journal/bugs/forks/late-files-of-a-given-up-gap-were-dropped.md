# Late files of a gap that was given up were dropped

- **Found by:** An independent test of the office, in two ways.
- **Showed as:** Files waited in a diode while a ruling gave up their gap. When they came, the office deleted them, with no row, no alarm and nothing to admit. They were the last copy.
- **Cause:** A replica said that it had any span that its store did not want, or that lay before the end of an earlier history.
- **Fix:** A span that reaches into such a gap goes to the pool, unless the store shows that part or it has expired. It raises `spans_left_out`, and can be admitted.
- **What failed:** The first fix left the gap among the positions that a replica says it has, so no door solved the packets of a resend. An independent test of the fix showed that.
- **Test:** `Admitting.AResendOfAGapThatWasGivenUpMeanwhile` and `FilesOfAGivenUpGap.OfADeadPlantComeToShow`. `OfARebuiltPlantComeToShow` passes without the fix too: the second way has been shown only on real processes.
