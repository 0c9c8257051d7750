# A meter's real rests excused its collector's freezes

- **Found by:** An independent test of billing. 0.2.0 has the first two.

| Showed as | Cause | Fix |
|---|---|---|
| A house that also rests for an hour each morning was billed through its nightly freeze, on 20 of 20 days | A pause by the clock was a freeze only if half of those of its length were made up for, at any time of day. And any rest could still excuse it | If one is made up for at that time on 60% of the days within a week, only a plain end makes it a rest |
| One power cut excused a freeze twelve days later, in 7 of 24 houses | One rest made a habit, and a habit excuses any rise within the meter's peak | A standstill that is made up for needs rests that end as it does, or else three of any kind, and eight if its catch-up stands out |
| A nightly freeze of two hours that caught up in two minutes was billed | It passed for a heater on a time switch, whatever load that would take | The catch-up must last an eighth of the pause, unless that is a night |

A test of those fixes found two cases left, both with a load that is uneven by 30%:

| Showed as | Cause | Fix |
|---|---|---|
| A freeze on every other night, beside a daily rest, gave up to 16 wrong daily totals of 27 | Half of the days is under 60% | A third will do if no pause at that time ends plainly, as a real rest mostly does |
| A nightly catch-up of two or three polls gave up to 19 | It was not exact, and its first rise did not stand out from its second | A catch-up that is too quick for a heater interrupts work, as one of a single poll does |

Both at once, a freeze on every other night that catches up in two polls, had [a cause of their own](a-steep-catch-up-passed-for-a-heater.md).
These two withhold no more sound totals. Of 2,484 that end in the rest of a house that rests each day, or every second or third, 85 are withheld with them and without.

## Cost

A model drew 14 loads, read every 15 and every 60 minutes, with six seeds each: 282,240 steps for each row.

| Steps | Withheld before | now | Wrong before | now |
|---|---|---|---|---|
| Sound | 27 | 34 | 0 | 0 |
| with daily rests | 85 | 85 | 0 | 0 |
| with five power cuts | 187 | 296 | 0 | 0 |
| One power cut and two freezes | 1,816 | 1,924 | 181 | 103 |
| Six power cuts and two freezes | 1,917 | 2,124 | 227 | 130 |
| A nightly freeze | 10,936 | 13,218 | 2,490 | 1,496 |
| with daily rests | 8,135 | 11,418 | 4,388 | 2,211 |

Of the 45,760 daily totals of the sound sites of `test_sites.h`, 637 are withheld, and 632 were before.

## What failed on the way

| Tried | Result |
|---|---|
| Half of the pauses at that time of day, however few those are | 763 sound days were withheld, not 632 |
| Half of the days, not 60% | A house's real rest often ends with a burst: 179 sound steps were withheld, not 85 |
| Eight rests, also where the catch-up does not stand out | 675 sound days were withheld |
| No habit excuses a standstill that is made up for | 571 sound steps were withheld, not 27 |

The totals that stay wrong are of meters whose [rests end as the freeze does](freeze-billed-as-a-rest.md#what-is-left), or whose load hides the catch-up.

- **Test:** In `EnergyTwoFaults`: `ADailyRestDoesNot*`, `AFewPowerCutsDoNot*`, `AnUnevenLoadDoesNot*` and `ANightlyCatchUpThat*`.
