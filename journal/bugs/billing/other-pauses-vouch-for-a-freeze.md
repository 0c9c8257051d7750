# A value that froze across an edge was still billed

- **Found by:** An independent test of the fixes to billing. 0.2.0 has it too.
- **Showed as:** Some hours' energy went to the next month, as `ok`, if the meter had a second freeze or a weekend's rest,
  or if the catch-up was under four times its peak.
- **Cause:** Only a standstill twice as long as all others was doubted, and only if its end was not seen.
- **Fix:** Any standstill is doubted if the silence after it has more of a rise than the peak allows. The longest is also
  doubted if it ends with a rise that makes up for it, and is three times those next to it.
- **Left:** A freeze that is no longer than the meter's rests, and whose catch-up fits the load, reads like a rest. Of 1,500
  random meters, many frozen at an edge, the wrong totals fell from 113 to 84. 0.2.0 has 165.
- **Cost:** None of those meters lost a right total.
- **Test:** `EnergyPauses.OtherPausesDoNotVouch*`, `EnergyPauses.AFreezeAtNight*`.
  [One rule](freeze-billed-as-a-rest.md) has since replaced these cases.
