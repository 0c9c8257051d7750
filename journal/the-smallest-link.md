# The smallest link that can keep the promises

**Found by** independent tests of the link. An outage within the budget should heal on any link that carries more than the live data. Where that cannot be, the chain should halt, with an alarm and a code that works.

Let the link carry C times the live data, and let the data not compress. Nothing comes back, so the plant sends the same whether or not there was an outage.

## What no schedule can do

**One outage.** Let the link be down for B, and the office be current T later. Nothing that was written in B or in T can have crossed before T began. So all of it crosses within T: C T ≥ B + T, or C ≥ 1 + B / T.

| The promise | T | The least C |
|---|---|---|
| Current within the default `budget.catch_up` | 10 minutes | 49 |
| Catching up beats live ingest: the backlog goes at least as fast as it came | B | 2 |
| Every sample appears some day, with 30 days kept at the plant | 30 days less B | 1.01 |

Lost files divide each figure by 0.998, and `link.share` by 0.9. So **under twice the live data, no schedule keeps all the promises.** Codes that reach each figure exist: they XOR what was written B apart.

**Several outages.** Take any schedule, on a link of any size, that sends nothing about a sample once it is W old. Let outages of B follow each other with a moment between them, for longer than W. Each is within the budget, and the first one's data never crosses.
So **no schedule heals every series of outages.** If the link returns for u between them, it carries C u / (B + u) times the live data, and must fall behind for good if u < B / (C - 1).
A schedule only chooses how many such outages it survives.

## Where Weir stands

| For T = B | Times the live data |
|---|---|
| The bound | 2 |
| The first flight of each sealed span. An office can cancel only bytes that it has, and a sealed span has other bytes than its live spans | + 1 |
| Parity, labels, and room to make up for delays | + 0.9 |
| The tenth of the link that `link.share` leaves free | + 0.4 |
| A whole [ladder](bugs/link/second-outage-covered-the-last-pass.md) | 4.3 |

Half a ladder heals from 3.3 times, with T = 2 B. **So from 2 to 3.3 times, the fault is Weir's, and not the link's.** So it is for a second outage under 4.3 times and a third under 14, unless they come as closely as above.
None of these simple changes closes the distance:

| Change | Heals from | Why not |
|---|---|---|
| No first flights, and one plain rung | 2.9 times, as measured | Each run of lost files then waits a whole window. The default budget has 20 such runs an hour, so the office is always 8 hours behind. Weir does so only where the budget expects no loss |
| No live spans | about 2.2 times | The office is always one or two minutes behind, and the promise is 10 s |
| A third of a copy on the ladder | about 3.1 times | A further day's wait, for little |
| Further rungs, at three and four windows | the same | One more outage in a series, for keeping two more windows of files at both ends. The next one still halts the chain |

What would close it is a code over the live spans themselves. That is a new format of diode file, and each replica would have to keep and solve days of live packets. It was not built.

## Further rungs, tried

Three changes for the second and third outage were built and swept in virtual time, with a budget of 2 minutes and 16 s, 0.2% loss and one phase. W is the usual window.
Each cell is seconds until current after one outage of 15 s, one of 120 s, two, and three. "Two" is 100 s down, 70 up and 80 down. "Three" is 100, 110 and 110 s down, 30 s apart. A dash is over 720 s.

| Times the live data | As it is | A rung at 2.85 W, where the ladder is whole | Rungs at 2.85 and 4.3 W | One last chance before the overlay's turns |
|---|---|---|---|---|
| 3.5 | 67, 324, -, - | 67, 324, -, - | 328, 324, 675, - | no room |
| 4 | 58, 264, -, - | 58, 264, -, - | 160, 323, 633, 629 | no room |
| 4.5 | 17, 124, 262, - | 17, 123, 238, - | 25, 124, 239, 332 | no room |
| 7 | 17, 115, 261, - | 17, 115, 235, 274 | 17, 115, 233, 316 | 17, 115, 261, - |
| 9 | 17, 90, 141, - | 17, 104, 151, 189 | 16, 108, 226, 220 | 17, 122, 239, 236 |
| 10 | 17, 53, 44, - | 17, 61, 49, 151 | 16, 61, 51, 171 | 17, 122, 99, 222 |
| 12 | 16, 60, 87, - | 19, 61, 66, 91 | 17, 41, 46, 151 | 23, 70, 56, - |

Each heals more series of outages, and each makes a single outage worse. So none was kept.

- **One more rung** fits in the files that are kept anyway, and comes closest. It is not a whole window from the next, so that two lost stretches peel apart from their ends. But a replica that lacks the plant's older files, as a new
  or upgraded one does, can solve only the oldest rung. At 4.5 times, its first outage took 461 s in place of 324, however short it was. With the default budget that is 24 hours for 17. Any older rung has this cost.
- **Two more rungs** also heal a second outage from 3.5 times. The window grew from 484 to 710 s, and both ends' disks with it. Their labels crowd out the youngest rungs, so a short outage took up to five times as long.
- **A last chance** is plain, and needs no older file. But it takes the overlay's room, and the longest outage took up to twice as long.

The sweep also showed the same limit above the ladder's range, where the manual had not stated it. At 14, 20 and 50 times, two outages of 120 s could halt the chain if the second began within the stated catch-up of the first.
The overlay's window holds one such outage. To hold two, every link would need twice the repeats or a ladder, and twice the kept files.

## That the chain halts, and the code works

On real processes, with 20,000 samples a second, a budget of 40 s and 8 s, and a diode of that rate that lost 0.2% of its files. Each is one run.

| Link | Outages | `weir plan` | What happened |
|---|---|---|---|
| 1.5 times | 30 s | too slow | `link_too_small`, and a halt at a lost file before the outage. The code brought its range in 374 s. By then 17 further files had been lost, and the chain halted again |
| 2.5 times | 39 s | too slow | The same. The code took 71 s, and a later lost file halted the chain again |
| 3 times | 39 s | too slow | `link_too_small`, and a halt 22 s after the outage. The code brought its range in 36 s |
| 3.9 times | 39 s | heals in 132 s | It healed in 100 s |
| 4 times | 39 s, then a failover every 10 s | heals, for a steady leader in about 132 s | It healed in 151 s |
| 3.9 times | 35 s, and 30 s after 25 | nothing on such a series | A halt 95 s after the last. One code made the chain current |
| 7 times | 35, 38 and 38 s, 10 s apart | the same | A halt 52 s after the last. One code made the chain current |

In the last four, every row was then the same on both sides. No run showed a row out of order, or too low a lag.

Earlier such runs showed that [one halt could need many codes](bugs/link/one-halt-needed-many-codes.md), and that [failovers](bugs/link/a-backlog-outran-the-ladder.md) kept an outage from healing. A plant with `link_too_small` also still stated how soon outages of each length would heal.
And `weir plan` gave its count of permanent gaps without saying that it takes each outage to heal before the next. All four are mended.

**Tests.** `SmallLink.*`. The four `LadderTest.KnownBug*` are expected to fail.
