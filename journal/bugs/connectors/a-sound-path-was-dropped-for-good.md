# A sound path was dropped for good

**Found by** an independent test of clients. One PMU came through two concentrators. The first repeated its last values for ten frames, marked as in error, and then died. The second path was never written again.

**Cause.** Those frames differed from the sound ones, which made the second path another device. Such a stream never takes over, and with the first dead, nothing could clear it.

**Fix.** A frame in error is no evidence against a sound one, and gives way to it. A path that has once agreed for 20 different frames is the same device for good, so it takes over from a silent one even after a freeze that had no mark.

**Cost.** After such an unmarked freeze, the sound path's frames are dropped and counted until the first has been silent for a second.

**Tests.** `APathWhoseFramesAreInErrorCostsTheSoundOneNothing`, `AProvenPathTakesOverFromOneThatFrozeBeforeItDied`.
