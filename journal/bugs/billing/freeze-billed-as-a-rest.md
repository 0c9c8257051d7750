# A frozen value was billed as a rest, and a boiler's rest was withheld as a freeze

- **Found by:** Independent tests of billing. 0.2.0 has the first too, and bills the boiler.
- **Showed as:** A value that froze across a period's edge gave a wrong total as `ok` if the meter also rested for as long, or if the
  collector froze often or each night. On a small register, a whole turn was lost behind a freeze that was shorter than a weekend. A sound boiler
  whose morning burst was about a night's load was never billed.
- **Cause:** A standstill was trusted unless one of several special cases caught it, and the main one looked only at the longest. The peak had a second,
  different rule for the same question.
- **Fix:** The burden is turned round, in one place that both use (`meter_pauses.h`). Every standstill is in doubt unless its end is a plain rise, it ends as
  the meter's proven rests do, or, where the end is hidden, the meter is used to it. A timetable of the meter's other days and weeks tells what it is used to.
  A standstill with time for a whole turn counts as one whose end is hidden. A collector that often catches up no longer breaks the register each time, so
  a period between two of its freezes is billed.

## What failed on the way

| Tried | Result |
|---|---|
| Each rest needs others that end alike | Of 741 sound meters, 34 were withheld: a shed's larger loads, a charger's short runs. One that keeps to the timetable and ends within the meter's running load now passes |
| Every pause by the clock is a rest | Not built, since it bills a collector that freezes in a nightly backup. A pause under five hours that interrupts work and is made up for is a freeze |
| A burst raises the peak for any length of time | A day's silence then had room for an exchange: 99 such totals were wrong, and 23 once a burst counted for one step only |
| A rest at random times may end in a silence | A hanging collector often dies next. 59 such totals were wrong, and 29 once the meter had to stop at that time of day |
| Two lost polls are a silence | Stray zeros then withheld 6 of 60 sound meters. A silence counts only if it is over an eighth of the pause |
| Any pause that keeps to the timetable shows how rests end | A collector that was frozen half of the time had a timetable of its own. A rise that may be a catch-up now counts only if it comes at that time on a third of the days |
| A night is compared with all other pauses | Polls that came before a refresh outnumbered a boiler's nights, and 16 of 16 were withheld |
| A gap after a standstill is a silence | So is every rest of a register that is sent on change and each hour: 16 of 208 were withheld, and 3 are now |

## Cost

`test_sites.h` draws 13 loads, 7 kinds of register and 12 events. These are seeds 0 to 11, with every fourth for registers that are read each minute: 741 meters in each row.
0.2.0 and the earlier code were run as real clusters. Each cell is right / wrong / withheld.

| Event | 0.2.0 | Before | Now |
|---|---|---|---|
| Sound | 741 / 0 / 0 | 718 / 0 / 23 | 731 / 0 / 10 |
| Sound, with an outage | 679 / 23 / 39 | 627 / 0 / 114 | 642 / 0 / 99 |
| Sound, shut down for days at an edge | 741 / 0 / 0 | 498 / 0 / 243 | 474 / 0 / 267 |
| Sound, with a power cut at an edge | 741 / 0 / 0 | 706 / 0 / 35 | 717 / 0 / 24 |
| A freeze at an edge | 251 / 275 / 215 | 240 / 192 / 309 | 231 / 100 / 410 |
| The same, and then a silence | 280 / 409 / 52 | 256 / 243 / 242 | 214 / 108 / 419 |
| A freeze within the period | 467 / 5 / 269 | 428 / 2 / 311 | 440 / 0 / 301 |
| Frequent freezes | 497 / 150 / 94 | 397 / 102 / 242 | 416 / 66 / 259 |
| A freeze each night | 344 / 351 / 46 | 307 / 303 / 131 | 304 / 176 / 261 |
| Frequent freezes, and an exchange in a silence | 0 / 347 / 394 | 0 / 89 / 652 | 0 / 25 / 716 |
| Frozen for over three weeks | 0 / 631 / 110 | 0 / 607 / 134 | 0 / 0 / 741 |
| Dead for over three weeks, and exchanged | 0 / 736 / 5 | 0 / 709 / 32 | 0 / 0 / 741 |

The rules were adjusted with these seeds at hand. Seeds 100 to 123 give 17,784 more meters. There, wrong totals fell from 4,489 to 987.
Of those, 606 repeat no reading at the edge or are off by one digit. 29 were withheld before, about half of them boilers that were never billed at all.
Of 5,928 sound meters, 5,095 were billed and 5,119 are now, but 193 lost their total. Most of these have a shutdown or a power cut at an edge that
has not ended yet, or a register that is read every six hours or turns within 24 steps.

## What is left

Two runs can give the same readings. A pump runs for one poll in every ten. In one run it does so just before the edge and the collector repeats its value once. In the other it
starts a poll late. A boiler is likewise the twin of a steady site whose collector freezes all night. To withhold the one is to withhold the other, and with it every
site that rests. A freeze that ends before the next poll repeats no reading at all. `quality` shows all of these.

- **Test:** `EnergyPauses.AFreezeIsSeenThough*`, `FrequentFreezes*`, `ATurnIsNotLost*`, `ABoilerIsBilled*`, `EnergySites.*`, `test_a_boiler_with_a_daily_burst_is_billed`, and
  `EnergyPauses.KnownBugAFreezeThatEndsLikeTheMetersOwnRestsIsBilled`. `Energy.PeriodsAddUpWhereverTheyAreCut` had meters that repeat a value by chance. Now they do not, and it still takes no
  `stuck` interval. `AnIntervalThatIsStuckStillCountsOnce` has those that do.

## Found by an independent test of this fix

0.2.0 has all three too. The figures above are from before these changes, which cost five more sound meters of seeds 0 to 11 their total.

| Showed as | Cause | Outcome |
|---|---|---|
| A meter that never rests froze over its quiet hours, and was billed | The load beside the pause was assumed for all of it | Only a meter that is known to rest gets that allowance. `EnergyPauses.AFreezeOverTheQuietHours*` |
| A fast meter that froze in the last minute before the edge was billed | Thinning hid where the standstill began | A first reading that stands for several is in doubt too. `EnergyPauses.AFastMeterThatFreezes*` |
| A fast meter's freeze of under two minutes was billed | Standstills are looked for after thinning | [Fixed apart](fast-meter-freezes-unseen.md) |
| The first of these again, once the collector had frozen three other times (a later independent test) | Any four pauses made a meter one that rests | Only pauses that no catch-up followed count, by the meter's low load. The same test |
| A value that froze early in the step before an edge was billed, though the standstill after it was in doubt (the model) | A standstill's first reading was trusted | It is in doubt if its step has under 0.8 of the load before. `EnergyPauses.AValueThatFrozeJustBefore*` |

That test's own models also showed a cost: 2 of 120 sound meters with random runs lost their month to `stuck`, and welders with uneven loads 22 of 3,072 quarter hours.
The last two rows were measured on seeds 200 to 215, with 988 meters for each event. Wrong totals fell from 660 to 595, and sound meters without any event that are withheld rose from 18 to 26,
most of them pumps and heaters that are read every six hours.
