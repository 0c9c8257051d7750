# A fast meter's short freeze was billed

- **Found by:** An independent test of billing. 0.2.0 has it too.
- **Showed as:** A meter that was polled every 5 s repeated its value 23 times across midnight and caught up. The month was billed short, as `ok`.
- **Cause:** Standstills were looked for after the readings had been thinned to two a minute, which hides one of up to two and a half minutes.
- **Fix:** `meter_hitches.h` sees every reading as it is read, and judges each standstill of up to five minutes by the eight changes on each side. It runs on across weeks, since one ends at a midnight of UTC.
- **Not chosen:** Keeping every standstill's ends through thinning would keep nearly all readings of a coarse register. Doubting every hitch would withhold a fifth of the bills of a register
  that is refreshed about as often as it is polled, for a value that is one poll old. So a habit passes while it is no older than the default tolerance.
- **On the way:** A hitch of over a minute that was made up for exactly had no excuse at first. An independent test then had 5% of a lift's quarter hours withheld, so that now needs even work around it.
  The same test found that a silence after the freeze hid its catch-up in the noise. Such an end now counts as not seen, and freezes that caught up do not excuse it.
  A later test found that missed polls or a coarse digit made even work look uneven. A hitch that is three times as long as the gaps beside it, and fits the mean load on both sides, now has no excuse either.
- **Measured:** On a model of ten kinds of meter, polled every 2 to 45 s, with 20 freezes of up to six minutes at edges for each:

  | Meters | Wrong before | Wrong now |
  |---|---|---|
  | that never rest (700 freezes) | 201, up to 117 s old | 14, up to 46 s old |
  | that rest for seconds to minutes (300) | 84 | 46 |

  Of 28,300 quarter hours of sound meters, 8 were withheld and 22 are now.
- **Left:** A freeze that repeats no reading by the edge leaves no trace there, and one that is as short as a habit of the meter passes with it. Others begin or end in a rest, and [give the same readings](freeze-billed-as-a-rest.md#what-is-left) as a sound meter.
- **Test:** `EnergyFast.*`.

## Good readings after a roll-over to 0 were flagged

The same test found this regression of the verdicts by weeks. A reading beside an edge that had been thinned out took the flag of the reading before it, if that was stray. But a register that rolls over to exactly 0
counts on from a zero that is taken for stray. Such a reading is now good, and carries the roll-over. `EnergyFast.TheReadingsAfterARollOverToZeroAreGood` shows it.
