# A slow spell of the diode froze the window for hours

**Found by** an independent test of the link. After 40 slow seconds the plant expired nothing for hours, through restarts.

**Cause.** The window was sized for the slowest turn ever measured, which had no bound, and which faded by half a second a second.

**Fix.** That turn now rises only as fast as is needed to hold the window still, and has a bound, also when it is read from a note. A spell of a minute is gone in a minute and a half.

**Cost.** None.

**Test.** `SlowSpell.LeavesNoLongerATraceInTheWindowThanItLasted`.
