# A takeover locked the sound path out

**Found by** an independent test of [an earlier fix](a-sound-path-was-dropped-for-good.md). A frozen spare path made one step while the sound path was silent. It took over, its frozen values were saved as valid, and the sound path was never written again.
The sound path was also lost if the PMU reported an error in one frame while the other path was sending junk.

**Cause.** One changed frame counted as life, and a takeover was final while the new owner kept sending. Two frames in error that differed counted as evidence of two devices.

**Fix.** Each frame decides anew. A path is live if four of its last eight frames were sound and had new phasors or a new frequency. A live, proven path takes over from one that is silent or not live, and an earlier owner takes over again once it is live.
Between paths that have agreed, a frame in error is no evidence at all.

**Cost.** A freeze without a mark is saved as valid for about five frames before it shows. A path that had differed could not take over on a dead bus, which was [mended later](the-last-path-was-dropped-on-a-dead-bus.md).

**Tests.** `NorIfItMakesOneStepInTheSilence`, and the three after it.
