# The time left of a catch-up was off by up to 23 times

**Found by** benchmarks on a saturated office (time-left.md).

**Cause.** With the office as the limit, the figure rested on a rate that follows the other chains and the network. A stalled catch-up also showed "1 s" for as long as it stalled.

**Fix.** No time is shown while the office is the limit, or while the end that the figure names has moved by over a tenth of what is left, within the last tenth of the catch-up.

**Cost.** A slow office shows only the share that is done. The figure after a short outage is as rough as before, which the manual says.

**Tests.** `CatchUpMeter.NoTimeLeftIsShownOnceItsEndKeepsMoving`, `CatchUpMeter.NoneIsShownWhileTheOfficeIsTheLimit`.
