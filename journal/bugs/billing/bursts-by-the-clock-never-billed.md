# A sound meter with bursts by the clock was never billed

- **Found by:** An independent test of the fixes to billing. No release had it.
- **Showed as:** A water heater on a time switch, and a workshop that heats up each morning, were withheld every month.
- **Cause:** The first rise after a pause was spread over the pause, like a frozen value's catch-up, unless it was too
  large for one. The peak was then learned from the bursts' tails.
- **Fix:** A rise that is too small for a catch-up is a burst too. So is every such rise of a meter that has more than one
  for each eight others.
- **Cost:** A collector that freezes that often raises the peak with its catch-ups, as in 0.2.0.
- **Test:** `EnergyPauses.BurstsByTheClockAreBilled`, `EnergyPauses.AHolidayThatEndsWithABurstIsBilled`.

[One rule for all standstills](freeze-billed-as-a-rest.md) has since replaced this one.
