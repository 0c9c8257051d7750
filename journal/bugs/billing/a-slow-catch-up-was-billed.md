# A freeze was billed if its start or its catch-up was hidden

- **Found by:** Three independent tests of billing. 0.2.0 has all of these too.

| Showed as | Cause | Fix |
|---|---|---|
| A value froze across an edge and caught up over four polls. The month was billed short, as `ok` | Only the first rise after a standstill was looked at | `meter_catch_up.h` adds up what the next eight rises have beyond the load on each side, for slow and fast meters alike. The readings within a catch-up are in doubt too |
| Five hours into a week, three short freezes of a fast meter excused a fourth | They filled 0.5% of those hours, which made a habit | A habit must also hold over that week and the one before |
| Three earlier freezes excused one whose end was hidden, if they were long or ended in a silence themselves | Each standstill counted as a rest until it was found to be a freeze | Only one that is seen to end without a catch-up counts |
| A register read 0 for 30 hours and then counted from 0. It was billed from the first 0 | The zeros ended with a plain rise, as a rest does | A standstill at zero after a fall is no rest. Nor is one at 999999, 65535 and the like |
| A glitch hid a freeze's first reading, and the bill was a step short | The next reading passed for the standstill's first, which is trusted | It is not trusted if the step to it lacks a reading |

The same tests found that a sound pump which is read each hour was withheld on a tenth of its days. Each of its runs may be a catch-up, and whether enough of them were too small for one was
left to chance. But if 16 or more pauses at any time of day end with rises that are on average under 1.5 times its others, they held nothing back, and count as rests.

## What failed on the way

| Tried | Result |
|---|---|
| Any steps beside a standstill show the load | The tail of a pump's run passed for one, and 303 of its 1,000 days were withheld. It takes three steps in a row that rise |
| No habit excuses a standstill that the next rises make up for | Uneven loads do so by chance: 1,245 sound days were withheld, and 181 of 1,000 of a wind turbine. Only an exact catch-up amid even work has no excuse |
| Each step of a catch-up must be above the load | One ordinary step then hid it: 1,054 totals were wrong, not 741 |

An independent test of this fix then found three faults in it. The figures below moved by under 2% with their fixes.

| Showed as | Fix |
|---|---|
| A catch-up over nine polls or more passed for a higher load | An exact one whose steps stand out is looked for in 64 |
| A heater that is off for two hours each night and then reheats was never billed | A daily pause that is made up for over several steps is a rest. A collector that freezes and catches up like that each night gives the same readings, and is far rarer |
| The rule for pumps let a machine's real rests excuse its collector's nightly freeze: 104 of 176 days were wrong, not 8 | It excuses no pause by the clock, and no habit excuses an exact catch-up in one step |

## Cost

A model drew 13 loads, read every 15 minutes to 2 hours, with 20 seeds each. Another drew seven loads that are read every 2 to 30 s.

| Daily totals | Of | Before | Now |
|---|---|---|---|
| Sound, and withheld | 52,000 | 599 | 467 |
| the hourly pumps among them | 1,000 | 126 | 14 |
| A power cut at the edge, and withheld | 3,120 | 125 | 132 |
| A freeze at the edge, and wrong | 3,120 | 206 | 221 |
| The same with a catch-up over two to six polls | 3,120 | 1,427 | 741 |
| the steady loads among them | 240 | 222 | 0 |
| Frequent freezes, and wrong | 52,000 | 1,098 | 1,044 |
| Quarter hours of fast meters: sound, and withheld | 72,576 | 75 | 40 |
| frozen with a catch-up over one to five polls, and wrong | 2,476 | 1,557 | 706 |

The 15 further wrong totals are nearly all of pumps, whose freezes were withheld only because their rests were too. A power cut with a rebound that makes up for half of it is now withheld.

**Those totals, looked at again.** The model above was not kept, so it was drawn anew from `test_sites.h`: its 13 loads, read every 15, 30, 60 and 120 minutes, with daily totals.

| | Before this fix | After it | After it, without the rule for pumps |
|---|---|---|---|
| A freeze at the edge, and wrong: of 3,120, seeds 0 to 19 | 202 | 205 | 202 |
| of 31,200, seeds 0 to 199 | 1,877 | 1,889 | 1,867 |
| Sound, and withheld: of 45,760 | 832 | 632 | 854 |

All 22 totals that became wrong in the larger run come from that rule. They are of pumps, sheds and a heater that are read every hour or two, and the rise after each freeze is like those after that meter's real rests, or has not come yet.
So the readings cannot prove them wrong, and withholding them means withholding 222 sound days again. The rule stays.

Many other wrong totals are of a value that froze late in the step before the edge, whose reading there is trusted. Three ways to doubt that reading were tried. Each withheld more sound days, and bills that tests require, so none was kept.

| A standstill's first reading is in doubt | Wrong, of 205 | Sound and withheld, from 632 |
|---|---|---|
| always | 183 | 696 |
| if it is made up for, and the meter has no rests | 183 | 657 |
| if it is made up for exactly | 199 | 636 |

## What is left

The wrong totals that remain are of meters that [also rest in that way](freeze-billed-as-a-rest.md#what-is-left), or whose load varies by more than the catch-up adds. A house that takes 20 to 900 Wh in a quarter hour
and catches up by 30 Wh in each gives readings that it also gives after a power cut.

- **Test:** `EnergyTwoFaults.*`, `EnergySites.APumpThatIsReadEachHourIsBilled`, and in `EnergyFast`: `ACatchUpThatIsSpread*`, `AFewFreezesEarly*` and `NeitherLongFreezes*`.
  `Energy.AnIntervalThatIsStuckStillCountsOnce` now also takes `stuck` for the seven readings after a repeated one, which may lie in a catch-up, but in no more than the ten intervals of its 6,000 where they make up for it by chance.
