# Paths with other time bases doubled each frame

- **Found by:** An independent check of the collector's record.
- **Showed as:** One PMU came by two paths, with the time bases 1,000,000 and 16,777,215. Each frame was saved twice, some nanoseconds apart, and `trend` gave no mean.
- **Cause:** Frames were twins only if their times were equal.
- **Fix:** Frames of two streams are twins within a millisecond, or a quarter of their period if that is less. The later one takes the time of the earlier. Times are not rounded to the frame rate, since that would part them from those of a collector of 0.4.0.
- **Cost:** Two collectors that each read one of those paths still save both times.
- **Test:** `UnlikePaths.OtherTimeBasesGiveEachFrameOnce`.
