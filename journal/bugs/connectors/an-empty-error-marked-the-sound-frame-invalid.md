# An empty error marked the sound frame invalid

- **Found by:** An independent check of the collector's record.
- **Showed as:** The later of two paths reported an error, with NaN for every value. Its `valid` replaced that of the sound frame.
- **Cause:** A frame in error gave way only if it shared a value with the sound one.
- **Fix:** It always gives way.
- **Cost:** None.
- **Test:** `UnlikePaths.AnErrorWithoutValuesLeavesTheSoundFrameValid`.
