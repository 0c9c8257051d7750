# Measurements of release 0.1

The full record of release 0.1 (fe9868f) and the commits before it. [Performance](../docs/reference/performance.md) has the current figures.

Figures are from 32-core AMD EPYC VMs, unless a section says otherwise. A *quiet* one ran nothing else, and a
*busy* one ran compilers and tests too. Each section names its commit and its command, which follows `make test`.

## Targets

| | Target | Result | |
|---|---|---|---|
| [14 chains current](#on-separate-machines) after a blind 8-hour outage | 600 s | 541 s, on 24% of each link | met, in one run |
| [Lag](#the-main-job), worst of 14 chains | p99 250 ms, p99.9 1 s | p99 92 to 94 ms, p99.9 155 to 165 ms | met on one machine |
| with loss in bursts of 5 | p99.9 3 s | 0.55 to 1.15 s | met |
| at 3,600 files an hour | p99 2.5 s | 1.78 to 1.87 s | met |
| of one plant at 1.5M samples/s on 400,000 series | p99 250 ms | 121 to 133 ms | met |
| [Acknowledgement](#ingest-at-a-plant) at 150,000 samples/s | p99 10 ms | 3.4 to 3.8 ms; 10.2 to 13.1 ms where 14 plants share a disk | met on a disk of its own, **missed** on a shared one |
| Ingest per CPU-second, three nodes summed | twice VictoriaMetrics | 2.0 to 2.8 times in nine runs | met, in two runs only just; **missed** once in nine at 735eee6 |
| A plant's peak, four cores a node | 5M samples/s | 10.4 to 11.9M | met |
| A plant node under steady load | half a core, 512 MB | at most 0.35 cores and 229 MB with [8 hours of carousel](#on-separate-machines) | met |
| An office node under steady load | one core, 2 GB | 0.9 to 1.4 cores and 1.81 GB, with its workers, [full carousels and a lag probe on each chain](#on-separate-machines) | cores **missed** |
| [Bytes a sample](#spans), lossless | below both peers | smallest on all 8 data sets with indexes; level on one without | met |
| [One short series](#queries) | twice the faster peer | 1.4 times slower by key, 2.1 to 2.3 by tag | **missed** |
| One long series | the same | 1.9 to 2.7 times as fast; 1.9 to 2.5 over PostgreSQL | **missed** once in six runs, and once in three |
| Newest value of all | the same | 45 to 48 times | met |
| 15-minute means of 1,000 series | the same | 1.8 to just under 2 times | **missed** |
| [100 times the history](#the-store-alone) | no slower | start-up, memory, one series and the newest values are flat; reads of all series up to 10 times slower | **partly**, and at a tenth of the rate |
| [35, 70 and 140 chains](#on-separate-machines) | within 20% of linear | within 5%; the worst chain's lag p99 is 0.28, 0.47 and 0.86 s | met |
| [Lag on separate machines](#on-separate-machines), carousels full | p99 250 ms, p99.9 1 s | p99 218 ms for the median chain, 328 for the worst; p99.9 563 ms | p99 **missed** by 2 chains of 14, and by half or more just after a catch-up |
| Acknowledgement there | p99 10 ms | 16 to 35 ms | **missed** |

## The main job

`bench/main_job.py`: 14 substations at 150,000 samples/s and 40,000 series, 62 nodes on one quiet machine and one
disk. Each link loses 0.2% of its files, and truncates, corrupts, duplicates and reorders 0.1% each. Lag runs from a
mark's 204 to the end of the first query that shows it, and is the worst chain's. Acknowledgement is the worst
plant's, and memory the largest node's peak. Every run ended with all series equal bit for bit, no retried write and
no failed query. Carousels start empty, so these runs understate a plant's work and the link's use.

Commit c6a43c8, called `baseline` below, and 12685b1 ran alternately under the same scripts. Each cell gives three runs in order.

**Against the baseline**: `--marks 20 --seconds 90`, with seeds 41 to 43. That is 2.10M samples/s, and 1,700 marks a chain
and run, so a p99.9 is the second slowest.

| | `baseline` | 12685b1 |
|---|---|---|
| Lag p99, ms | 97, 95, 100 | **92, 94, 93** |
| Lag p99.9, ms | 155, 158, 160 | 156, 155, 165 |
| Acknowledgement p99, ms | 12.3, 11.4, 13.2 | 11.0, 10.7, 10.2 |
| Plant, CPU-ns a sample | 1,665, 1,577, 1,624 | 1,362, 1,318, 1,340 |
| Office with the queries, CPU-ns a sample | 1,998, 1,916, 1,956 | 1,619, 1,540, 1,580 |
| Busiest office node, cores | 0.75, 0.71, 0.73 | 0.62, 0.60, 0.59 |

By the medians a plant uses 17% less processor, and the office 19% less. The office uses
[15% more than at 2fd525c](baseline.md#comparisons-with-the-baseline), mostly because each statement has its
[list of sources](../docs/internals/office.md#reading) confirmed. Lag hardly moves, since most of it is the 72 ms tick. With 60 nodes syncing to one
disk, the acknowledgement **misses** 10 ms in every run.

**Harder conditions**, at 12685b1, with seeds 51 to 53. These runs are shorter, so their tails rest on few marks and few lost files.

| | Bursts of 5 | 3,600 files an hour | One plant, 400,000 series |
|---|---|---|---|
| Options | `--burst 5 --marks 20 --seconds 75` | `--set link.files_per_hour=3600 --marks 10 --seconds 45` | `--substations 1 --rate 1500000 --collectors 8 --marks 20 --seconds 40` |
| M samples/s achieved | 2.10 | 2.10 | 1.51 |
| Marks a chain and run | 1,450 | 450 | 750 |
| Files lost or damaged | 49, 70, 67 | 1, 3, 2 | 3, 4, 2 |
| Lag p50, ms | 51, 51, 52 | 579, 584, 572 | 68, 67, 69 |
| Lag p99, ms | 267, 735, 619 | **1,867, 1,778, 1,819** | **121, 133, 124** |
| at `baseline` | 232, 765, 559 | 1,848, 1,827, 1,651 | 217, 251, 238 |
| Lag p99.9, ms | **549, 1,153, 1,152** | too few marks | too few marks |
| at `baseline` | 587, 1,139, 1,160 | | |
| Lag at most, ms | 586, 1,163, 1,165 | 1,980, 2,025, 2,053 | 256, 229, 239 |
| at `baseline` | 591, 1,175, 1,168 | 2,047, 1,964, 2,026 | 423, 375, 340 |
| Acknowledgement p99, ms | 10.2, 10.4, 13.1 | 11.8, 12.4, 11.8 | 31.4, 23.5, 26.5 |
| at `baseline` | 12.7, 16.8, 13.9 | 17.4, 16.9, 15.1 | 29.6, 26.5, 33.7 |
| Plant node, MB | 153, 151, 151 | 115, 113, 113 | 368, 372, 369 |
| at `baseline` | 175, 174, 177 | 147, 139, 142 | 438, 446, 427 |
| Office node with its workers, MB | 697, 786, 761 | 867, 820, 796 | 650, 702, 674 |
| at `baseline` | 1,259, 1,271, 1,386 | 1,494, 1,409, 1,485 | 901, 908, 920 |

The lag targets are met, and every acknowledgement p99 is over 10 ms. Under bursts a chain's p99.9 is its second slowest mark, but
none of the 60,718 marks took over 1.2 s. The tail is the wait for an [echo](../docs/internals/link.md#what-is-sent), so it is the same in both
commits. At 3,600 files an hour a lost file costs a second, and here the first echo always mended it. At 1.5M samples/s the
default outage budget does not fit a link of 1 Gbit/s: `weir plan` gives 4 hours to catch up.

The longest run was 10 minutes, at `baseline`: 1.26 billion samples, with a lag p99 of 115 ms. An office needs its
processors: at a load average of up to 292 every sample still arrived, but [lag p99 was 64 s](baseline.md).

`bench/relay.py`, three runs at ecc2dbd: the relay adds 1.2 to 1.5 ms at the median and 7 to 9 ms at p99, at most
82 ms when its first office node hangs, and carries 2.5 Gbit/s or more.

## Outages

All with 0.2% of files lost in bursts of 5, live load at 150,000 samples/s, and a 1 Gbit/s link. A
chain is current when it has no gap and lags by at most 1 s.

**On real processes, at true volume and true ages.** `bench/outage.py` builds a plant's history
through the real log and store, starts three plant nodes, a relay and six office nodes on it, and
ends the outage. Each run ends by comparing the count and a hash of all rows on both sides. One chain and one run
each, on a busy machine (load average 50 to 117), at cbf856c. Those marked † are from 2af02ea or earlier, and those
marked *tmpfs* had their folders in memory.

| Outage | Options | Backlog | Target | Current after | Link |
|---|---|---|---|---|---|
| 8 h, blind, tmpfs | | 4.31 billion samples, 9.8 GB | 600 s | **539 s** | 23.5% |
| the same on disk † | | | 600 s | 577 s | 23.6% |
| 2 h, blind, incompressible, tmpfs † | `--outage 7200 --incompressible --set link.share=0.95` | 1.07 billion, 9.1 GB | 150 s | 148 s | 81.5% |
| 45 min, blind, killing the sender and a replica half way | `--outage 2700 --catch-up 90 --kill` | 0.89 GB | 90 s | 75 s | 14.5% |
| 8 min, blind | `--outage 480 --catch-up 20` | 0.14 GB | 20 s | 14 s; † 15 s, and 27 s, a **miss** | 14.4% |
| 2 min, blind, after 10 min of history | `--history 600 --outage 120 --catch-up 600` | | about 60 s | 44 s | 9% |
| 8 h, stalled outbox, two runs † | `--shape stall` | 9.8 GB, 78 s at link rate | 98 s | **95 s**, 95 s | 96% |
| 2 h, stalled outbox, two runs, tmpfs † | `--shape stall --outage 7200`, with `--drop 0.01`, then `--drop 0.02 --burst 2` | 2.4 GB, 19 s at link rate | 24 s | 33 s, 34 s: **missed** | 74%, 72% |
| 45 min, stalled outbox | `--shape stall --outage 2700 --catch-up 90` | 0.89 GB, 7 s at link rate | 9 s | 16 s: **missed** | 59% |
| 2 min, of which the diode queues 1.5 GB, tmpfs | `--shape queue --history 1800 --outage 120 --room-mb 1500` | 12 s to drain | 40 s more | 32 s | 20% |
| 2 min of a dead office, whose 1.5 GB landing volume fills, tmpfs † | the same with `--shape landing` | | 40 s | 29 s, with its start | 22% |
| 30 min, blind, at 100 Mbit/s | `--outage 1800 --catch-up 60 --mbit 100 --lag 240` | 0.59 GB | as announced: 115 s | 107 s | 89 Mbit/s |

In the first run no plant node used more than 0.22 cores or 210 MB, and no office node more than 0.19 cores or 224 MB.
Over the next minute, with full carousels, lag p99 was 129 ms (562 marks). In the 8-hour stalls the figures were 0.47 cores
and 291 MB, and 1.52 cores and 491 MB. On the 100 Mbit/s link, lag was then p50 123 ms, p99 219 ms and at most 361 ms.

At a load average under 8, `--outage 960` (20 s at the default ratio, tmpfs) took 14, 14 and 14 s at `baseline`, and in turn 13, 14 and
14 s at 12685b1, on 25% of the link. The carousel sets this time, not the processor.

A backlog under 41 s of link completes all at once, and is installed only after it has crossed, so it misses 1.25 times
its time at link rate. Of the stalls, only the second 2-hour one happened to lose files. Fourteen chains at once are
[below](#on-separate-machines). Not run on real processes: 8 hours of incompressible data, and a queue of the full 40 GB.

**In virtual time.** `bench/outage_virtual.py CASE --runs N` runs the real planner, sender, diode,
reassembler and stores for one chain, with bytes and link rate divided alike by 32 or 64. Processors
and disks take almost no time there. Labels and headers do not shrink, so link use comes out above
the forecast (29% against 25% at a 64th, 26% at a 16th), and link-bound times a little long.

| Case | Outage | Runs | Median | Worst | `weir plan` | Target |
|---|---|---|---|---|---|---|
| `vanish` | 8 h, blind, 2.5 B a sample | 280 | 535 s | 539 s | 540 s | 600 s |
| `vanish-independent-loss` | the same without bursts | 28 | 540 s | 540 s | 540 s | 600 s |
| `vanish-failover` | the same with a new sender during the catch-up | 14 | 536 s | 537 s | | 600 s |
| `vanish-9.3B-half` | 9.3 B a sample, half the link | 3 | 1,161 s | 1,161 s | 1,118 s | 1,200 s |
| `vanish-9.3B-95%` | 9.3 B a sample, 95% of the link | 3 | 539 s | 540 s | 540 s | 600 s |
| `two-minutes` | 2 min, blind | 28 | 45 s | 50 s | 55 s | 60 s |
| `stall` | 8 h of stalled outbox; 86.5 s at link rate | 3 | 100 s | 100 s | | 108 s |
| `stall-9.3B` | the same; 322 s at link rate | 3 | 390 s | 390 s | | 402 s |
| `queue-40GB` | 8 h, of which the diode keeps the first 40 GB | 14 | 479 s | 480 s | | 1,200 s |
| `100Mbit` | 8 h, blind, on a tenth of the configured rate | 3 | 2,589 s | 2,605 s | | as announced: 3,047 s |

The 280 runs give 537 s as the p95 of the slowest of 14 chains. From a tick's close to the office's
store, lag p99 is 26 ms in the `steady` case and 156 ms on the 100 Mbit/s link. These figures are from 89b4d99 or earlier.
Three runs of each case at fa51c18 gave medians within 2% of them, and 150 ms on the slow link.

## On separate machines

`bench/fleet.py` on AMD EPYC VMs of two to eight cores, under TLS. Their tunnelled network adds 2 ms to a round trip and uses
some of those cores, and their speed differs by up to twice. Bare TCP takes 10 to 39 ms for a file of 1.9 MB, by the pair of
machines, and stalls for about 0.2 s once in 1,000 files. Each plant takes 150,000 samples/s, and starts with a history that
it believes it has sent. Links lose 0.2% of files. Each chain has a lag probe, which writes *marks* and times them until a
query shows them, and a dashboard of three panels, which refreshes every 10 s. CPU includes SQL workers and the queries. A
run ends by checking every acknowledged sample bit for bit, and the history by a count and a hash of all rows on both sides.
All were equal.

**Eight hours, 14 substations**, with the default budget, in one run at 12685b1. Each of the 42 plant nodes and 14 relays has a
machine. So has each of 42 office nodes, since six would not have had the disk space. Files are lost in bursts of 5, and 0.1% each are
truncated, corrupted, duplicated and reordered. The backlog is 60 billion samples.

| Of the 14 chains | Least | Median | Most |
|---|---|---|---|
| Current after, s | 535 | 537 | **541** |
| Each link afterwards, Mbit/s | 231 | 236 | 237 |
| Lag p99 in the next 100 s, while office nodes of two cores compact the backlog, ms | 257 | 339 | 586 |
| The same in the minute after that | 212 | 309 | 1,176 |

No plant node used more than 0.35 cores or 229 MB.

**Lag with full carousels**, in one run at 12685b1, into six office nodes of eight cores. Plants and relays are as above, and
loss is not in bursts. With a 90-minute outage and `budget.catch_up=112s`, a link carries 219 Mbit/s, nearly as much as
above. The chains were current after 95 to 99 s. Two minutes later, lag was measured for 300 s, with 5,000 marks a chain and
no failed query.

| | Best chain | Median chain | Worst chain |
|---|---|---|---|
| Lag p50, ms | 94 | 124 | 149 |
| Lag p99, ms | 150 | 218 | **328** |
| The same in the two minutes after the catch-up | 209 | 271 | 461 |
| Lag p99.9, ms | 218 | 377 | 563 |
| Acknowledgement p99, ms | 16 | 21 | **35** |

Over the 300 s, two chains **miss** the p99 of 250 ms, with 254 and 328, and all miss the acknowledgement's 10 ms. A file of
1.9 MB is uploaded, crosses the link and is uploaded again before any of it counts, which is [about 40% of the usual
lag](separate-machines.md#where-the-lag-goes). A [stalled upload](stalled-uploads.md) adds at least a
tick. An office node used 0.9 to 1.4 cores and at most 1.81 GB with its workers, answering those probes.

One plant mistook its link for one of 173 Mbit/s for over a minute, and raised `catch_up_stretched`. That mistake can slow the carousels for
two minutes. During a catch-up it would lengthen it, as it did for [an earlier sender](stalled-uploads.md#the-whole-job).

**Scale**, at 735eee6, with one-node plants and the default budget (`budget.catch_up=10m`). The history is only
3 minutes, so each link carries 87 Mbit/s, not 240. Lag and CPU are of 8 minutes, in which every chain is compacted once.
Each figure is from one run, in which no query failed, and of the history one series in 500 was checked.

| | 35 chains | 70 | 140 |
|---|---|---|---|
| Office nodes; their machines; cores | 6; 5; 24 | 12; 6; 48 | 24; 13; 88 |
| Samples/s; samples checked | 5.3M; 3.2 billion | 10.5M; 6.3 billion | 21.0M; 12.5 billion |
| **Samples/s for each office core in use** | **724,000** | **759,000** | **705,000** |
| Office node, cores | 1.06 to 1.55 | 0.94 to 1.55 | 0.84 to 1.78 |
| Largest office node; with its workers, GB | 1.6; 3.5 | 1.8; 2.9 | 2.2; 4.0 |
| Lag p99, median and worst chain, ms | 161, 282 | 250, 469 | 202, 865 |
| Lag p99.9, worst chain, ms | 482 | 1,549 | 2,006 |

Cost is within 5% of linear. **The lag's tail breaks first**, and misses 250 ms at each size. At 140 chains, the worst
were read on the two busiest machines while those compacted. Others were measured from a machine that was itself short
of processor. At 70 the tail followed the plant machines' counts of TCP timeouts. Give an office node four cores and
8 GB for 18 replicas.

`bench/office.py` times a pile in the landing folders: 2 GB (about 800 files) were worked off 1.6 to 7.4 s after
the nodes started, in three runs.

## Ingest at a plant

`bench/ingest.py` counts samples a CPU-second, for 36M samples of 40,000 series from one client, on the same four
cores. Weir's figure is for its three nodes summed, with their syncs to one ext4 disk and their sender, until every node has
sealed, or fetched and verified, every sample. The peers are single nodes. Three runs at 12685b1:

| Requests | Weir over VictoriaMetrics 1.79 |
|---|---|
| `mixed`: up to 8 fields a line | 2.4, 2.0, 2.8 |
| `narrow`: one field a line | 2.3, 2.0, 2.1 |
| `gzip`: the same, compressed | 2.4, 2.3, 2.6 |

The target of twice VictoriaMetrics is met, in two runs only just. `baseline` made 1.5 to 1.8 times.

The rates themselves, in millions of samples a CPU-second, are from three runs at 735eee6. In runs 2 and 3 the VM's
processors waited for their host, which fell unevenly on the systems, and `mixed` **missed** the target in run 3 (1.7 times).

| At 735eee6 | Weir | VictoriaMetrics 1.79 | InfluxDB 1.6.7, run 1 |
|---|---|---|---|
| `mixed` | 2.05, 1.93, 1.49 | 0.85, 0.90, 0.90 | 0.33 |
| `narrow` | 1.54, 1.54, 1.50 | 0.65, 0.69, 0.65 | 0.24 |
| `gzip` | 1.49, 1.55, 1.50 | 0.56, 0.69, 0.58 | 0.23 |

The comparison is at full speed on an empty plant. It leaves out the hours of carousel that follow, the relay and the office,
and a paced plant pays two to three times as much a sample ([the main job](#the-main-job)); the peers were not timed that way.
VictoriaMetrics keeps one copy, answers before it syncs, and is not charged for later merges. Both peers are Debian 12's
releases, which are years behind their makers'.

The paced cases and the peak have four cores a node, and check every sample bit for bit afterwards. Three runs each:

| | `baseline` | 12685b1 |
|---|---|---|
| `peak`, M samples/s | 10.1 to 11.0 | 11.1, 10.4, 11.9 |
| `steady` at 150,000 samples/s, acknowledgement p99, ms | 3.6 to 4.1 | 3.4, 3.7, 3.8 |

Neither differs by more than the runs do. The other figures are from earlier commits, on a quiet machine: three runs for
the first row, and one for each of the rest, at 735eee6.

| Case | M samples/s | Cores, busiest node | MB, largest node | Ack p50, ms | Ack p99, ms | A bare sync's p99, ms |
|---|---|---|---|---|---|---|
| `steady`: 65 s on 30 min of history, at 2fd525c | 0.15 | 0.12 to 0.13 | 141 to 143 | 1.9 to 2.1 | 3.1 to 3.4 | 0.9 to 1.0 |
| `steady`, 70 s beside `wide` | 0.15 | 0.19 | 138 | 4.5 | 19.5 | 8.1 |
| `wide`: 70 s, 400,000 series | 1.5 | 0.63 | 446 | 7.2 | 35.5 | 13.2 |
| `single`: 30 s, one collector, 1,000 lines | 0.15 | 0.08 | 102 | 2.3 | 5.1 | 1.1 |
| `peak`: 360M samples, 8 collectors | 10.6 | 2.3 | 431 | 9.2 | 21.6 | 8.4 |

A peak of 5M samples/s is met. An acknowledgement p99 of 10 ms is met with the disk to itself, and
**missed** by `steady` beside `wide`. `wide` misses it too.
Half a core and 512 MB at 150,000 samples/s are met, though the carousels had only 30 minutes to turn over.

## Queries

`bench/queries.py` asks an office node that holds no replica. The systems share four cores and are asked in turn by
one Python client, over connections that stay open. A time runs from sending the request to the answer's last byte.
Weir's includes a token check, a worker process, a check of [the list of sources](../docs/internals/office.md#reading), a majority read
and a scan on another node; each peer is one process, with no login and no result cache. VictoriaMetrics gives raw
samples through `/api/v1/export`. The history is written at full speed, so it lies in a few large spans.

Weir's answers must equal InfluxDB's, and VictoriaMetrics' to nine digits and a millisecond. The latter keeps no texts,
and both values of a rewrite, so 30,080 of its newest values and 3,535 of its 4,000 means can be compared.

Three things favour Weir. Nothing is written meanwhile. The statements for many series, and those over PostgreSQL, repeat
an earlier one, so Weir reuses its plan and its table of newest values (for a first query, see [the store](#the-store-alone)).
And for VictoriaMetrics the newest value is `last_over_time` over the whole hour, which on-change series need.

An hour of 40,000 uneven series, 72M samples. Each round for one series names another series and range. Medians in ms
of three runs of `--cases peers --settle 45 --keep FOLDER` at eedd41b, on a quiet machine. The first run wrote the
data, and the others restarted all three systems on it.

| | Weir | VictoriaMetrics 1.79 | InfluxDB 1.6.7 | Twice as fast as both |
|---|---|---|---|---|
| `SELECT 1`, and `/ping` | 0.71, 0.61, 0.67 | 0.30, 0.25, 0.29 | | |
| One series by key, 505 rows | 1.5, 1.5, 1.4 | 1.1, 1.1, 1.0 | 1.7, 2.0, 1.8 | **no**: 1.4 times slower |
| The same over PostgreSQL | 1.5, 1.6, 1.5 | | | |
| The same by tag, with `ORDER BY` | 2.3, 1.8, 1.6 | 1.0, 0.84, 0.75 | 1.8, 1.9, 1.5 | **no**: 2.1 to 2.3 times slower |
| One series, 180,000 rows | 22, 21, 21 | 45, 55, 50 | 274, 298, 253 | narrowly: 2.1 to 2.6 times |
| The same over PostgreSQL | 24, 22, 20 | | | **not always**: 1.9 to 2.5 times |
| Newest value of all | 25, 20, 25 | 1,106, 958, 1,159 | 6,091, 4,572, 5,569 | yes: 45 to 48 times |
| 15-minute means of 1,000 series | 14, 13, 11 | 26, 23, 22 | 236, 189, 180 | **no**: 1.8 to just under 2 times |
| Count and maximum of all | 83, 87, 72 | | | |

At 23c7e66, which answers it with the same code, the long series over HTTP was 1.9, 2.1 and 2.7 times as fast. A short
series pays for a worker, a second node and the confirmations of others, and no part dominates
([breakdown](small-queries.md#the-floor)).

A month of 1,000 meters read every five minutes, and of one sensor at 1 Hz. Medians of three runs of
`--cases tasks --settle 30`, at the same commit on the same four cores:

| | Result | Target |
|---|---|---|
| One sample | 1.2, 1.1, 1.1 ms | |
| Quarter hours of all meters, summed to invoices | 186, 175, 145 ms | 1 s |
| The same, as 2,976,000 rows of JSON | 573, 598, 588 ms | 1 s |
| The sensor's month, in hourly means and extremes | 29, 30, 38 ms | 100 ms |
| Export of 11.6M rows (key, time, value) as JSON, to Python | 8.5, 7.0, 7.4M rows/s | 5M |
| The same with `weir query`, as CSV | 8.9, 7.6, 9.1M rows/s | 5M |
| The same as Parquet | 11.8, 8.8, 10.4M rows/s | 5M |
| From a write until SQL shows it, with no other query | 72, 73, 71 ms (slowest 81) | |
| The same while 12 heavy queries fill the cores | 71, 74, 72 ms (slowest 135; up to 958 as they start) | |

## Losing a node

`bench/failover.py` loses a node six times in each way, for 5 s, under 150,000 samples/s and 0.2% file
loss. Clients use the other nodes, and repeat nothing. Three runs at 12685b1, in turn with `baseline`, on a busy machine
(load average up to 21). A cell gives the range of the runs' medians, then the worst of all 18 losses, in seconds.

| Lost | Requests that failed | Pause in writes (target 1 s) | at `baseline` | Highest lag (target 3 s) | at `baseline` |
|---|---|---|---|---|---|
| Plant leader, killed | no write | 0.43 to 0.48; 0.54 | 0.40; 0.49 | 0.26 to 0.46; 0.65 | 0.12 to 0.30; 0.54 |
| Plant leader, paused | no write | 0.39 to 0.45; 0.58 | 0.39 to 0.49; 0.54 | 0.10 to 0.50; 0.59 | 0.32 to 0.48; 0.63 |
| Office replica, killed | 0 of 49,684 queries; slowest 0.16 s | | | 0.10; 0.17 | 0.11 to 0.14; 0.17 |
| Office replica, paused | 0 of 45,532 queries; slowest 1.06 s | | | 0.59 to 1.04; 1.10 | 1.03 to 1.04; 1.09 |

Both targets are met. After a leader is killed, writes resumed 0.03 to 0.08 s later than at `baseline`, by each run's median.
A client of a node that vanishes without closing its connections waits for its own timeout.

## Checked histories

These runs of the [history checker](../docs/internals/checker.md) are of 12685b1. Each had 120 to 300 s of faults, and 150,000 samples/s
at each substation. None in the table breaks a rule. One more run failed, when two nodes got a SIGKILL, very likely from a benchmark's teardown.
The [journal](history-checker.md#after-the-last-fix) has that run, and the seeds and options.

| Where | Runs | Faults | Commands | Writes saved, and not known to be | Deletes | Reads | Lookups | Load samples |
|---|---|---|---|---|---|---|---|---|
| One machine | 13 | 400 on links, 1,058 on nodes | 173 | 192,726 and 4,958 | 3,423 | 149,863 | 221,361 | 393 million |
| Seven VMs | 3 | 124 on the link, and those below | 120 | 98,375 and 334 | 1,734 | 84,612 | 112,127 | 139 million |

The commands moved and replaced nodes, rotated keys, enrolled a substation, filled gaps and ruled on forks. Five outages
were longer than the budget, one of them on the VMs, and two plants were restored from a backup.

Three later runs on one machine come on top of these counts, and break no rule: 436 faults, 36,671 writes saved and
120 million load samples. One of them repeats the failed run's seed and options.

| Main faults on one machine | Plant | Office |
|---|---|---|
| Killed: one node; all | 92; 56 | 51; 23 |
| Partitions; of those, one-way | 90; 22 | 98; 24 |
| A node paused | 44 | 47 |
| A disk emptied; put back from an old copy | 41; 23 | 41; 25 |
| Full disks | 19 | 24 |
| A file damaged | 31 | 34 |
| Wall clocks stepped | 52 | 23 |
| A node destroyed and replaced | 8 | 5 |

The VMs (AMD EPYC) were three plant nodes and one for the relay and the clients, with 4 cores each,
and three with 8 cores and two office nodes each.

| Fault on the VMs | Plant | Office |
|---|---|---|
| Power loss that drops unsynced writes: one machine; all (twice both sites together) | 3; 5 | 3; 4 |
| All disks capped at 40 or 100 operations/s, ending in one more power loss | 2 | 2 |
| Partitions; of those, one-way | 5; 2 | 4; 2 |
| A machine paused | 2 | 2 |
| A node's disk emptied | 2 | 2 |
| A machine destroyed and replaced | 1 | 0 |

Every plant and office machine captured the packets to and from the other side whenever its nodes ran, and none saw one.
A test connection afterwards showed on all six. The destroyed machine's capture was lost with it, so for that time there is
only the office's. The relay stands in for the diode: it speaks TCP to each side.

## Spans

`build/release/span_bench --seed N --seals 1` encodes a minute of the demo's generator (150,000 samples/s,
40,000 series) on one thread. Ranges are of three seeds, on a busy machine at 936ee93.

| | Live | Sealed |
|---|---|---|
| Bytes a sample | 3.21 | 2.34 to 2.35 |
| With `--incompressible` | 8.68 | 9.42 |
| CPU-ns a sample to make it | 41 to 48 | 63 to 71 |

Compacting costs 37 to 42 ns a sample, decoding times and values 4.4 to 4.8, and full verification 11 to 13.
Reading one series from a sealed span takes 32 to 34 µs.

`bench/size.py`, at c9de082, gives the bytes a sample of real data. Weir's figure is all of one sealed span, with its names
and index. A peer's is for its sample files alone, and then with its index. *Changed* counts the samples
that came back with another value; Weir and InfluxDB change none. VictoriaMetrics also keeps only
milliseconds, and its size varies from run to run: ranges are of three.

| Data set | Samples | Weir | InfluxDB | with index | VictoriaMetrics | with index | changed |
|---|---|---|---|---|---|---|---|
| indsl-process | 31,072 | 0.185 | 2.35 | 3.41 | 0.336 to 0.339 | 0.411 to 0.421 | 0 |
| lbnl-pmu | 211,573 | 3.53 | 8.80 | 8.96 | 5.08 to 5.10 | 5.24 to 5.28 | 189,113 |
| nrel-pv | 9,807 | 2.32 | 7.52 | 10.9 | 2.57 to 2.76 | 2.78 to 3.28 | 638 |
| openstef-substations | 194,304 | 0.445 | 2.98 | 3.15 | 0.573 to 0.587 | 0.744 to 0.759 | 3,945 to 3,950 |
| solar-thermal | 485,966 | 0.0561 | 0.729 | 0.798 | 0.0569 to 0.0740 | 0.0692 to 0.0970 | 0 |
| telegraf-lp | 8,980 | 1.25 | 5.79 | 9.60 | 3.11 to 3.62 | 7.82 to 9.27 | 1,028 |
| held out: OpenSTEF's other 8 substations | 776,851 | 0.450 | 2.82 | 2.87 | 0.594 to 0.602 | 0.756 to 0.779 | 13,425 |
| held out: solar-thermal, 1 to 19 April 2018 | 711,282 | 0.0588 | 0.756 | 0.803 | 0.0550 to 0.0635 | 0.0645 to 0.0825 | 0 |

Counting indexes, Weir is smallest on every set. On the solar logs it is only level with VictoriaMetrics' sample
files, which were smaller in two of three runs on the held-out days, and not by rounding.

## The store alone

`build/release/store_bench build DIR --rate R --minutes M --seed 7`, then `query DIR` and `live DIR`.
The history is the demo generator's, compacted. Reads run on **one thread** with files in the page
cache; SQL shares a read of many series among `sql.threads`. Times are in ms, from one run at 4fcbbce and a load
average near 35: medians of 3 to 99 reads, and for corrections and the whole history the second of two.

| History | 1 h | 10 h | 1 h | 10 h | 100 h |
|---|---|---|---|---|---|
| Samples/s | 150,000 | 150,000 | 15,000 | 15,000 | 15,000 |
| Series | 40,000 | 40,000 | 4,000 | 4,000 | 4,000 |
| Rows | 603M | 5,429M | 60M | 543M | 5,404M |
| Files | 4 | 15 | 4 | 8 | 25 |
| Start-up | 32 | 32 | 3.1 | 9.8 | 5.7 |
| Resident after start-up, MB | 23 | 24 | 14 | 14 | 15 |
| One slow series, 15 min | 0.16 | 0.16 | 0.12 | 0.06 | 0.06 |
| Newest of all: first query, repeats | 29, 1.5 | 24, 0.9 | 2.4, 0.09 | 1.9, 0.10 | 1.9, 0.09 |
| Means of 1,000 slow series (251 at the lower rate), any 15 min | 24 | 29 | 5.9 | 7.0 | 7.6 |
| Means of all series, any 15 min | 852 | 960 | 83 | 112 | 265 |
| The same for a quarter hour by the clock | 374 | 307 | 14 | 45 | 138 |
| All values in force at a past instant | 419 | 575 | 42 | 80 | 82 |
| Every row of 15 min | 2,811 | 1,348 | 123 | 155 | 483 |
| One slow series, all of it | 0.23 | 1.2 | 0.17 | 0.66 | 5.4 |
| Corrections of 100 slow series, all of them | 40 | 83 | 5.6 | 67 | 781 |
| Whole history: count | 320 | 2,415 | 21 | 179 | 1,900 |
| Whole history: count, extremes and sum | 589 | 4,078 | 40 | 342 | 3,339 |

Start-up, memory, one series, the newest values and the means of a few hundred series do not grow with
history. Reads of all series over a short time do, by up to ten times here: the generator back-fills rows
three hours late, so the files of those hours are read too, and older files are longer. A hundred hours at
full rate (120 GB) were not run. Whole-history aggregates are bound by the series with late or corrected
rows, whose blocks must be decoded.

A plant keeps minute files (`--no-compact`, seed 5), and so does an office until it has compacted them.
There slow series have no summaries, and a read opens a file for each minute.

| Minute files | 8 h at 15,000 samples/s | 100 h at 2,500 |
|---|---|---|
| Files; rows | 480; 432M | 6,000; 900M |
| Start-up | 16 | 138 |
| One slow series: 15 min; all of it | 5.0; 17 | 6.4; 273 |
| Corrections of 100 and of 42 slow series | 167 | 2,627 |
| Whole history: count | 720 | 12,985 |
| Whole history: count, extremes and sum | 1,198 | 22,470 |
| Peak resident, MB | 171 | 288 |

| At full rate | |
|---|---|
| One series over the last minute, in live spans | 0.15 ms; 7.6 ms on a node not read for 5 minutes |
| Installing sealed spans, one chain | 438 to 1,094 MB/s (four runs) |
| Sealing a minute | 0.58 to 0.63 s |
| Compacting | 21 to 57 s for an hour |

A sample that must be sent to another node takes 4.45 bytes on the wire. Hashing each of 72M rows on a node
without a replica took 1.0 s over loopback, and 2.7 s with the link held to 1 Gbit/s, with all nodes on three cores.

## Loading files

`bench/load.py --samples 5000000 --runs 1` times `weir load` from start to end, the check of the file included, into a
three-node plant. Ranges are of three runs at 12685b1, in turn with `baseline`, with the loader, the plant and the office on the
same four cores of a quiet machine. The target of 2M samples/s is met there. Under a load average of 47 to 83, long CSV
made only 0.8 to 1.2M at an earlier commit.

| File of 50 sensors | M samples/s | at `baseline` | Loader's CPU-ns a sample | Loader's peak MB |
|---|---|---|---|---|
| Wide CSV, local times, decimal commas | 4.3 to 4.9 | 3.3 to 3.9 | 165 to 186 | 47 |
| Long CSV | 2.3 to 2.6 | 1.1 to 1.4 | 667 to 753 | 65 |
| Line protocol, a sample a line | 2.4 to 2.6 | 2.0 to 2.4 | 556 to 623 | 67 |

## Floods

`bench/crowd.py` has 48 writers send a plant requests for 15 s, each 30 MB or as large as its shape may be. All three
nodes share four cores of a busy machine, at 735eee6. Every answer was 204 or 503, and the target of 512 MB is met.

| Requests | Largest node's peak, MB |
|---|---|
| `typical`, `short` and `fields`: numbers and booleans | 219, 250, 253 |
| `texts`: 250,000 distinct strings | 312 |
| `series`: the same 250,000 series | 317 |
| `noise`: 8 MB of random strings; three runs | 466 to 483 |

The catalog comes on top of that. It grows with the series and their names, up to [their limits](../docs/use/writing.md#limits).

Beside 150,000 samples/s, on a link of 1 Gbit/s that loses 0.2% of files, with `weir generate` and the probe of
`tests/test_floods.py`. One run on eight cores; afterwards the office had every sample, bit for bit.

| Flood | Samples | Written in | Lag p50, p99 | Largest plant node |
|---|---|---|---|---|
| Ten times the rate | 27M | 20 s | 86, 122 ms | 181 MB |
| A week of 1,000 series | 30M | 7.4 s | 127, 208 ms | 310 MB |

## The console and the search for sensors

`bench/console.py`: 560,000 sensors, six office nodes and idle one-node plants, on eight cores of a busy machine, at 735eee6.
Each figure is the first of seven tries, then their median, in ms.

| | 14 chains | 140 chains |
|---|---|---|
| One device in `series`, by its tag | 59, 5 | 64, 14 |
| The same with `LIKE` | 14, 4 | 23, 12 |
| `/status` (17 and 159 kB) | 3, 3 | 5, 5 |
| Chromium, from a blank page to the headline | 235, 235 | 260, 270 |
| Two searches in the console, typing included | 924, 741 | 1,081, 793 |

## FTP outboxes

Against vsftpd on loopback, set up as in `tests/test_link_servers.py`, at 20,000 samples/s on a busy machine. Under
TLS, three runs of 8 s; plain, two of 4 s with one reading of lag each. Higher rates were not tried.

| | Files a second, of 14 wanted | Longest lag |
|---|---|---|
| `ftp` | 14 | 24 to 62 ms |
| `ftpes`, `ftps` | 13.8 to 14.0 | 67 to 98 ms |
| `ftpes`, to a server that has only TLS 1.3: **missed** | 5.8 to 7.6 | 0.6 to 1.8 s |

## The replicated log alone

`build/release/weir_log_bench EMPTY_FOLDER ENTRY_BYTES IN_FLIGHT 3 [follower]` runs three nodes in one
process, over loopback TCP, with syncs to one ext4 disk. Ranges are of three runs on a busy machine, at 3cfb56e.

| Entries | In flight | Proposed on | MB/s | Ack p50, ms | Ack p99, ms | CPU-ms/MB, all three |
|---|---|---|---|---|---|---|
| 100 kB | 1 | leader | 47 to 98 | 0.9 to 1.6 | 1.9 to 8.5 | 13 to 22 |
| 100 kB | 1 | follower | 42 to 78 | 1.2 to 1.6 | 2.2 to 12.8 | 16 to 21 |
| 100 kB | 16 | leader | 300 to 310 | 4.4 to 4.6 | 17 to 23 | 6.7 to 6.8 |
| 1 kB | 64 | leader | 26 to 36 | 1.7 to 2.0 | 2.7 to 9.3 | 85 to 98 |

A write sent as the leader died was saved after 351 to 576 ms (12 runs).
