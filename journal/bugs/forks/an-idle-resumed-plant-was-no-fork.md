# An idle resumed plant was not seen as a fork

**Found by** the simulator. A plant was resumed with its memory inside a gap, and wrote little. The chain halted with a code that the plant refused, for as long as the snapshot was old.

**Cause.** A held span counted as another history's only once the plant's log time had passed it, and a resumed plant takes up its old log time.

**Fix.** It also counts if for 10 s files come that were sent long after the span was written, by a clock that agrees with the office's.

**Rejected.** Going by the pace of the files alone. A slow second diode looks the same. So a plant whose wall clock is still that of the snapshot is noticed only once the clock is set.

**Tests.** `ResumedPlant.OneThatIdlesInsideAGapIsAForkLongBeforeItReachesWhatIsHeld`.
