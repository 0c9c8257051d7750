# Riders that go plain together

## The problem

At [full size](where-the-time-goes.md), half of a backlog was solved only after 65 to 70 s, and all of it after 86. An office machine that takes two backlogs has a port of only 1.2 times what two links bring.
So the shape of the whole curve counts, and not only the share that comes at the very end: a port of r times the link is done at the latest of t + unsolved(t) / r.

A carrier waited for 1.9 riders that went plain at unrelated times. So by the share t of a turn, only about t to the power of 2.9 of the carriers were solved.

## What no order can do

- A young layer can be solved only once in a turn, or the longest outage would get it twice. So a carrier that has come by t is solved with a chance of t at best.
- An outage of an hour needs three fifths of all packets to bring something young, to keep its limit. That fixes the least number of carriers.
- Sparse sums of old layers would be solved sooner than full mixes. But after a second outage, a full mix from the first pass still helps, and a sparse one does not.

## The design

Each carrier asks for riders that went plain a certain time ago, which is its lag. All its riders then go plain at about the same time, so it waits once. The lag follows the carrier's place in the window, so a span that lies in two carriers waits once too.
Only the oldest 55% carry, in place of 62.5%, and the sweep takes every 16th layer in place of every 32nd. The format and the solver are as they were.

## The options

A model of one column with 144 layers gave these seconds, for a window that takes 79.1 s on the link. Cells are the mean and the 95th percentile of 200 starts.

| Order | Half solved | Port of 1.2 | Port of 1.7 | 7 min | 1 h | 4 h | Down again for 20 s |
|---|---|---|---|---|---|---|---|
| Before | 62.9 | 97.9, 101.2 | 89.2, 92.1 | 3.9, 5.5 | 14.0, 15.4 | 52, 58 | 111, 115 |
| Only the oldest half carries | 61.7 | 96.5, 99.8 | 88.5, 91.5 | 4.0, 5.5 | 15.9, 20.9 | 49, 58 | 112, 117 |
| And the lag is only preferred, with fewer rides | 61.3 | 95.9, 98.8 | 88.0, 90.3 | 4.4, 6.0 | 16.1, 20.9 | 48, 58 | 112, 118 |
| The lag is required | 57.8 | 92.8, 95.3 | 87.1, 89.4 | 4.7, 7.7 | 17.6, 22.0 | 52, 62 | 114, 123 |
| And every 16th layer | 58.6 | 93.3, 95.0 | 87.5, 90.0 | 4.4, 6.6 | 16.3, 18.1 | 50, 53 | 113, 120 |
| Every 8th | 59.8 | 94.4, 95.9 | 87.9, 89.3 | 6.2, 8.2 | 16.0, 18.1 | 50, 54 | 114, 121 |
| No riders at all | 46.4 | 88.2, 89.1 | 85.6, 86.4 | 10.5, 13.7 | 39.2, 49.4 | 67, 70 | 124, 145 |

A random search over the tolerances then kept the limits of `sweep_test.cc`. It was given that test's 24 starts among others, so the worst of other starts can be 5 to 12% over those limits, as it could before. The second outage needed 12.5% of mixes in place of 12.
With the real order, `link_sweep 150` gives:

| | Half solved | Port of 1.2 | Port of 1.7 | 7 min | 1 h | 3 h | 4 h | Down again | 30% loss |
|---|---|---|---|---|---|---|---|---|---|
| Before | 62.4, 66.2 | 97.2, 101.0 | 88.4, 91.4 | 4.2, 5.2 | 14.4, 16.3 | 34, 36 | 52, 59 | 113, 118 | 152, 168 |
| **Now** | 59.4, 61.3 | 93.6, 96.0 | 87.6, 89.6 | 4.3, 5.4 | 15.5, 17.4 | 36, 39 | 49, 52 | 113, 120 | 150, 165 |

The slowest of 14 chains gains about 5 s behind a slow port, and 2 behind a quick one. Four hours are back within their limit of 55 s. One hour takes a second longer, and three hours two.
Those also come out later, since their carriers now have riders of two bands that are both unknown: behind a port of 1.5 times the link, three hours take 46 s in place of 40.

With the real sender and solver in virtual time (`outage_virtual.py fastest-blackhole`, four seeds, a bound of 83.3 s and a tail), the link still takes 89.2 s. Half is solved after 66.3 s in place of 70.0, and ports of 1.2 and 1.7 have all after 102.1 and 96.9 s in place of 105.4 and 97.5.
On the default budget and on 100 Mbit/s, which have 30% of mixes or more, the longest outage gained nothing and shorter ones lost 4 to 6%. So from 25% of mixes on, all old layers carry and any lag will do, as before.

## What a second outage trades

Release 0.4.1 healed it in 103 s, with 18% of mixes and young layers that were left to them. That took 35% of a backlog to the very end. With the present order, the share of mixes trades one for the other:

| Mixes | Port of 1.2 | Port of 1.7 | 4 h | Down again for 20 s |
|---|---|---|---|---|
| 6% | 93.2 | 86.0 | 56, 62 | 131, 159 |
| 8% | 93.9 | 86.7 | 52, 57 | 128, 152 |
| 12% | 95.2 | 88.1 | 47, 50 | 112, 117 |
| 16% | 96.7 | 89.6 | 44, 47 | 107, 113 |

These rows are from the model of one column, with a wider tolerance. Above 12%, five seconds of a second outage cost every first one 1.5. Below it, the second outage grows by ten times what the first gains. So the share stays at that bend.

## What the leader's memory trades

On the default budget, the two sweeps let a batch of mixes last half a turn in place of 100 s, which takes 470 MB more. Memory times reads is fixed, so one is bought with the other.
Two runs side by side at an eighth of the bytes, with `link.memory` set to give each, on a busy machine:

| Reads of the window in a turn | The leader holds | Bytes read for each one sent | CPU-s a GB |
|---|---|---|---|
| five, as in release 0.4.1 | 198 MB | 5.8 | 6.73 |
| **two** | 266 MB | 3.3 | 6.25 |

At full size the memory thus saves 65 MB/s of reads all day, and about 80 ns a sample. A plant that is short of memory has no page cache for its window, so those reads would all reach its disk. The default stays, and `link.memory=350MB` gives the old trade.

## Through a narrow WAN

`weir plan` took the longer of the WAN's own time and the turn plus the mixes' share. A WAN of a third to all of the repeats' rate also waits for the carriers, so that was up to 15% short. It now uses the curve above, and is within 6% of the order's model at any rate.

## Where the other seconds go

Solving ends 7 s after the limit of 79. These are estimates from the plan's sums, with live spans of 0.5 MB/s:

| | Seconds | What it would take to save them |
|---|---|---|
| The hiccup carousel, 2.7% of the link | 2.2 | a turn of 9 s in place of 5 saves one, and every outage of up to a quarter of an hour then takes 9 s |
| Four echoes, 1.6% | 1.3 | each one less saves 0.3, and a run of lost files holds live data up for longer |
| First flights and labels | 0.4 | |
| Lost files, and the last column's last layer | 0.7, up to 3 | |
| Solving the full mixes | 3, up to 5 | more threads, as below |
| The tail, on a plant that is older than a window | 1.4 more | `budget.outages=1` |

Sealing every 30 s would halve the carousel, and the spans that lie in two layers. But the spans then had 0.84% more bytes, and there would be twice as many, for a gain of about a second. We left all of these as they are.

## What the next run at full size showed

Half was solved after 64 s, and 99% after 87. The records of each second showed three things that one machine had hidden.

- **Fresh memory costs about 6 CPU-s a GB on those virtual machines.** The relay's upload thread took 0.7 of a core while its memory grew by 90 MB/s, and 0.16 afterward. By that figure, filling the page cache with a backlog is about half of a gateway's 13 CPU-s a GB.
- **The relay held the link up.** It kept its last 116 files for replays, which is over a gigabyte. While that grew, the site that came last sent 75 to 100 MB/s. It now keeps at most 128 MB.
- **We had guessed that the last solving hides behind the port's queue.** It took 3 to 5 s on four threads, and nearly all its spans were whole only in its last second, since each lies in a third of the columns. The port had under 0.4 GB to send meanwhile. A chain may now solve on eight threads.
