# The time left of a catch-up was off by up to 23 times

**Found by** benchmarks on a saturated office (time-left.md).

**Cause.** With the office as the limit, the figure rested on a rate that follows the other chains and the network. A stalled catch-up also showed "1 s" for as long as it stalled.

**Fix.** No time is shown while the office is the limit, or while the end that the figure names has moved by over a tenth of what is left, within the last tenth of the catch-up.

Nor is one shown after an outage of under 0.45 of the window. Such a catch-up ends when the lanes happen to have passed over it, which was off by up to 177%, and the manifest does not say where they stand.
Longer ones take the largest carousel's pass within a tenth.

**Cost.** A slow office, a short outage and a small link show only the share that is done.

**Tests.** `CatchUpMeter.NoTimeLeftIsShownOnceItsEndKeepsMoving`, `CatchUpMeter.NoneIsShownWhileTheOfficeIsTheLimit`, `CatchUpMeter.AnOutageIsForeseenOnlyIfItTakesItsPassWithinATenth`,
`Diagnosis.NoTimeLeftIsShownAfterAShortOutage`.
