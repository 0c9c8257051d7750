# With little room, a span that a thin mix had held up refused its plain slices

**Found by** a new test of an office with room for four spans, on a gigabit. The tail went by the gap five times, and the chain stayed halted.

**Cause.** At its bound, the solver makes no room for a span that waits for a thin mix's riders. That mark stayed after the span had left the window, when only the tail or a resend could bring it.

**Fix.** A plain slice from a block of the tail or of a resend lifts the mark.

**Cost.** None.

**Test.** `RoomForFourSpans.TheTailCompletesASpanThatAThinMixHadHeldUp`.
