# Paths with other time bases doubled each frame

- **Found by:** An independent check of the collector's record.
- **Showed as:** One PMU came by two paths, with the time bases 1,000,000 and 16,777,215. Each frame was saved twice, some nanoseconds apart, and `trend` gave no mean.
- **Cause:** Frames were twins only if their times were equal.
- **Fix:** Frames of two streams are twins within a millisecond, or a quarter of their period if that is less. The later one takes the time of the earlier. The times of a PMU with one time base are not rounded to the frame rate, since that would part them from those of a collector of 0.4.0.
- **Found in the fix:** Two collectors that heard the paths in another order still saved both times. So once a collector has heard two time bases, it gives each frame the time at which it was due: `TheirTimesDoNotDependOnWhichIsQuicker`.
- **Left open:** After one path has died, a restarted collector gives other times than one that ran on: `KnownBugTheOneThatIsLeftKeepsTheTimesThatWereDue`. Ending the rounding a second after that path's last frame was tried and taken back, since frames were then doubled whenever only one collector lost a path. Rounding every frame would mend both, but change the times of every PMU.
- **Cost:** A collector that has heard only one of those paths gives that path's times, which may differ from another collector's.
- **Test:** `UnlikePaths.OtherTimeBasesGiveEachFrameOnce`.
