# Totals that are right or withheld, and values that go stale

## The problem

At fe9868f `energy` trusted any rise under 100 times the period's median, and knew one kind of glitch, a zero.

| History | Billed | True |
|---|---|---|
| An idle meter at 15,000,000 reads 1421 once, on the period's first edge | 14,998,579, exact | 0 |
| A last reading of 4294967295, with one step for the month | all of it | a month's load |
| An exchange to a higher register, without a serial number | 61,193, `ok` | about 1,000 |

The first two have one cause: the median came from the period alone, so the glitch was its own yardstick. And the
manual's invoice was a `sum` over intervals, which skips the unknown ones.

## Options

| Option | Why not, or why |
|---|---|
| A lower ratio to the median | A charger takes 2,700 Wh a quarter hour and idles at 1, so any ratio that catches the exchange withholds every charger |
| The longest rising subsequence | After a reset of a young meter it keeps the old readings, drops the new ones, and gives a short total |
| Guess the modulus from a fall near a power of ten | Nearly always right. But a reset there would be billed, and the modulus is a fact that the utility has |
| A macro over `energy` for the total | It would send 2,976 rows a meter and month, and could not name the readings to look at |
| **Stretches, breaks and a learned peak** | Chosen; `meter_checks.h` has the picture |

Only the last was built. The others fell to the examples beside them.

The peak is the third-highest load, since a leap must not vouch for itself, and a burst of three steps should. It is
learned from readings that no fall puts in doubt, in the period and on both sides of it. A glitch is ignored only if the
meter comes back to where it was. Everything else is withheld. A fall that could be explained from either side casts
doubt on both, because the edge may be the wrong one.

`total` is a DECIMAL with six places, so that kWh with decimals need no option and a register of 2^63 stays exact.

## How well it works

`energy_total_test.cc` draws six kinds of load, in Wh or float32 kWh, with roll-overs and jitter, and adds glitches,
stuck values, garbage, gaps, bad quality, exchanges and resets. Half of the troubles strike within two readings of an
edge, and a third of the histories stop at the period's end. A total is *billable* if a person who knew what had happened
could read it off the edges. With 25,000 seeds for each row (the suite runs 500):

| Troubles in a history | Wrong totals | Billable totals withheld | Histories with a wrong interval marked exact |
|---|---|---|---|
| 0 | 0 | 2 of 25,000 | 0 |
| 1 | 0 | 55 of 16,702 | 0 |
| 2 | 0 | 245 of 11,609 | 0 |
| 5 | 0 | 437 of 5,027 | 6 |

The six are in the last two intervals before the history stops, where two bad readings fit each other. The two
withheld without any trouble read exactly zero at a roll-over on an edge. The model keeps its wild values and new
registers further from the truth than the load could explain; docs/use/billing.md lists the faults that leave no trace.
Registers made from the two OpenSTEF substations' real loads gave 360 daily totals, none withheld.

What the model changed:

- Two garbage readings between two breaks sometimes fit each other, and were billed as an interval. Short stretches
  among breaks are now in doubt.
- Nearly all totals withheld at first were of meters that had not moved since a reset. Nothing tells those from a stuck
  value, so they stay withheld, got the flag `stuck`, and do not count as billable above.

A verdict then depended a little on the period, since the peak did. [Fixed weeks](bugs/billing/verdict-depends-on-the-period.md) ended that.

## Stale values in `trend`

A value was held for ever, so a sensor that had been dead for five weeks had coverage 1. One fixed limit cannot suit
both a phasor and a daily reading, and no limit suits a breaker. So the limit comes from the series' last samples, and
never from later ones, which keeps a bucket the same in every period.

The first version (in 85434f5) took the median of 16 gaps whenever a gap was long. On a million samples with random gaps
of 1 to 9 s it was eight times slower than before, and it changed the answer, since a run of equal gaps passed for a
period. A bit for each of the last 30 pairs of gaps, set if they are alike, costs constant time and left that answer as it
was. A real flow meter with a period of 10 s, jitter and lost samples keeps coverage 1.

Booleans were at first held for ever, so a breaker that had been polled every 2 s was closed for six weeks after its last sample. The type
says nothing: repeats do. A state that reports only changes never repeats itself, however regular it is, and is still held. One that is polled
lasts three periods. Its period is at least its median gap, or a trip and a reclosure would set one of 100 ms. A state that is polled unevenly
and mostly repeats itself is treated like a deadband sensor. With under nine samples nothing tells the two kinds apart.

## Cost

CPU of all six office nodes for one query, in ms, without the SQL workers: three rounds, old and new alternately, on a
busy machine. The answers were equal, but for the dead sensors' coverage.

| Query | fe9868f | Now |
|---|---|---|
| `energy`, a month of 500 meters | 154 to 164 | 332 to 344 |
| `energy_total`, the same | | 270 to 290 |
| `energy`, one day of them | 48 to 50 | 138 to 150 |
| `trend`, a month at 1 Hz | 39 to 40 | 39 to 48 |
| `trend`, a million uneven samples | 16 to 18 | 26 to 28 (first version: 132 to 144) |
| `trend`, four minutes of 2,000 sensors | 32 to 39 | 52 to 59 |
| `trend`, a day of 2,000 dead sensors | 16 to 18 | 27 to 31 |

Billing now reads about three days on each side and makes several passes. At 0.6 ms a meter and month, that was not
worth tuning.
