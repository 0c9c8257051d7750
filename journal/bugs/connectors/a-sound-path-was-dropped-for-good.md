# A sound path was dropped for good

**Found by** an independent test of clients. One PMU came through two concentrators. The first repeated its last values for ten frames, marked as in error, and then died. The second path was never written again.

**Cause.** Those frames differed from the sound ones, which made the second path another device. Such a stream never takes over, and with the first dead, nothing could clear it.

**Fix.** Between two paths that have agreed, a frame in error is no evidence against a sound one, and gives way to it. A stream that has had nothing but errors gives way to the first sound one. A path that has once agreed for 20 different frames is the same device for good, so it takes over from a silent one even after a freeze that had no mark.

**On the way.** An independent test of the first fix found two new faults. A namesake in test mode was never told apart, and took over in a silence. And a sound frame's `valid` vouched for channels that only the frame in error had.
Such a sound frame now gets the tag `repeat`. A third was that a spare path which had itself frozen took over, so only one whose values change does (`ButNotIfItIsTheOneThatFroze`).

**Cost.** After such an unmarked freeze, about five of the sound path's frames are dropped and counted.

**Tests.** `APathWhoseFramesAreInErrorCostsTheSoundOneNothing`, the three after it, and `AProvenPathTakesOverFromOneThatFrozeBeforeItDied`.
