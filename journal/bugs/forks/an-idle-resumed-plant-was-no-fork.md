# An idle resumed plant was not seen as a fork

**Found by** the simulator. A plant was resumed with its memory inside a gap, and wrote little. The chain halted with a code that the plant refused, for as long as the snapshot was old.

**Cause.** A held span counted as another history's only once the plant's log time had passed it, and a resumed plant takes up its old log time.

**Fix.** It also counts if for 10 s files come that were sent long after the span was written, by a clock that agrees with the office's.

**Rejected.** Going by the pace of the files alone. A slow second diode looks the same.

**With the snapshot's clock,** the office cannot tell. Had the plant never been reverted, and had its files of that time been delayed by the snapshot's age, the same bytes would come at the same moments. Calling that a fork would stop a chain that is healing.
But the plant can tell, since the halt's code asks for positions that it has never had. It now holds an election when it is given such a code, and the new epoch shows the office the fork. A plant that has no fit peer asks for a restart instead.
Until somebody uses the code or sets the clock, the chain is only halted. `IdleResumedPlant.KnownBugItsForkIsSeenLateWhileItsClockIsTheSnapshots` keeps that in view.

**Tests.** `ResumedPlant.OneThatIdlesInsideAGapIsAForkLongBeforeItReachesWhatIsHeld`, the `IdleResumedPlant` tests, and `Substation.ACodeForPositionsThatItHasNeverHadBringsAnElection`.
