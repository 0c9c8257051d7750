# The figures of releases 0.4.0 and 0.4.1

This was the performance page of those releases. [Today's](../docs/reference/performance.md) has the current figures.

All figures are from AMD EPYC virtual machines. Unless a section says otherwise, all nodes share one machine of 32 cores and one disk.
A *quiet* machine ran only benchmarks. A *busy* one also ran compilers and tests, so its figures are rough.
A substation writes 150,000 samples/s in 40,000 series, and its link of 1 Gbit/s loses 0.2% of files.

Run the commands after `make test` and `tools/install bench`; `WEIR_BINARY` chooses another build.
Lag, processor time, ingest, size, answers, loading, users, history, sensors and the diode's pacing were measured at commits 06eea996 and d0b97190, a few fixes before release 0.4, except where they name an earlier build.
The fault table is from earlier builds, and was not measured again. The other sections are from various builds of release 0.4.0.
Where release 0.3 stands beside it, the two ran in turn, three times, unless the section says otherwise. Benchmarks of a few cores ran side by side, each on its own.
Answers were checked, but for ingest only their counts.

## What the corrections of 0.4.1 cost

Releases 0.4.0 and 0.4.1 ran in turn, three times each, on a quiet machine. The build of 0.4.1 was commit 2c83d9eb for the catch-up and 635b5c20 for the rest, some fixes before the release. The other sections are of 0.4.0.

| | Release 0.4.1 | Release 0.4.0 | Ratio of the medians |
|---|---|---|---|
| [One chain after 8 hours](#outages-of-one-chain), s | 90.4, 89.9, 90.6 | 95.0, 87.3, 88.5 | 1.02 |
| Bytes that its landing node writes for each one of the backlog | 4.8, 4.8, 3.8 | 2.6, 3.6, 2.6 | **1.8** |
| [Lag](#lag) p50, ms | 58, 57, 55 | 52, 55, 52 | 1.10 |
| Lag p99, ms | 157, 138, 137 | 98, 111, 94 | **1.41** |
| Acknowledgement p99 in those runs, ms | 29.7, 18.0, 22.2 | 11.6, 16.8, 15.2 | **1.46** |
| Plant in those runs, CPU-ns a sample | 1,203, 1,170, 1,090 | 943, 1,101, 978 | **1.20** |
| Office with the queries, CPU-ns a sample | 1,523, 1,435, 1,399 | 1,150, 1,346, 1,171 | **1.23** |
| [Plant with full repeats](#processor-time), CPU-ns a sample | 1,901, 1,959, 1,886 | 1,968, 1,913, 1,976 | 0.97 |
| Office with full repeats, CPU-ns a sample | 1,144, 1,276, 1,134 | 1,211, 1,124, 1,276 | 0.94 |
| [A short query](#short-queries-and-many-users) by key, CPU-ms | 1.28, 1.32, 1.52 | 1.12, 1.34, 1.33 | 0.99 |
| One by tag, CPU-ms | 1.39, 1.57, 1.33 | 1.23, 1.17, 1.26 | **1.13** |

The catch-up now **misses** 90 s in two runs of three. The commands are those of the linked sections, but `bench/cost.py` had `--outage 192 --seconds 205`, and ran on three cores beside the lag and the queries.
The machine's host kept the runs of 0.4.1 waiting for 12 to 43 CPU-s, and those of 0.4.0 for 2 to 4, so it may account for a part of the rise in the lag's runs.

Ordering by time also slows windows. In single runs over two million rows on a busy machine, `last(value) OVER ()` took 1 s for 0.1, and `list` over 200,000 partitions 9 to 13 s for 0.4.

## Targets

| | Target | Result | |
|---|---|---|---|
| [14 chains into six nodes](#catching-up-in-a-six-node-office), after 8 hours, at a 25th of the scale | 95 s | 85.6 to 90.9 s | met |
| The same, losing a node or a gateway | 120 s | 91.4 and 100.6 s | met in one run each |
| 14 backlogs of 1.11 GB on full gigabit links | 15.9 s | 24.0 to 29.6 s; 17.3 s on an earlier build | **missed** |
| [The time left](#the-time-left) that is shown | within 20% | after 8 hours, off by up to 17% for 14 chains and 26% for one; far off in a resend | **missed** |
| [One chain](#outages-of-one-chain), after 8 hours, on a full link | 90 s | 86.8 to 89.3 s, and once 93.0 s; 90.7 s through a gateway | met in five runs of six; **missed** through a gateway |
| One chain of 40 GB, at a tenth of the scale | 400 s | 403 s | **missed** |
| [Lag](#lag) p99 | 250 ms | 91 to 118 ms; 201 to 222 through a gateway on a full link | met on one machine |
| [Acknowledgement](#lag) p99 | 10 ms | 13 to 14 ms; 10.1 in a longer run | **missed** |
| [Processor time](#processor-time) a sample, at the plant | 900 ns | 1,776 to 1,780 ns | **missed** |
| The same at the office | 550 ns | 998 to 1,000 ns | **missed** |
| [Ingest](#ingest) per CPU-second, in requests of 2,000 lines | 3 times VictoriaMetrics 1.79 | 2.7 to 2.8 times | **missed** |
| The same in requests of 200 lines | twice | 1.6 times | **missed** |
| [`weir load`](#long-answers-and-loading), against release 0.3 | 5 times for CSV, 3 for line protocol | 1.3 to 1.4 times | **missed** |
| [Short queries](#short-queries-and-many-users) over 14 chains, on five cores | 4,000 a second | 2,875 to 3,416 | **missed** |
| Their p99 with 504 users | 300 ms | 203 to 297 ms | met |
| One-line writes on 2,000 connections | 65,000 a second | 25,864 to 31,550 | **missed** |
| [Writes resume](#losing-a-node) after losing a leader | 1 s | 0.5 s | met in one run |
| [1,000 chains](#a-thousand-sites), losing a node in a catch-up | no chain halts | none did | met in two runs |
| The other chains' lag p99 meanwhile | 1 s | 1.0 to 2.1 s; 25 to 38 s with a second node starved | **missed** |
| The p99 of 1,000 readers meanwhile | 2 s | 7.3 to 8.1 s; 10 to 19 s and refusals with a second node starved | **missed** |
| One short query over 1,000 chains | 20 ms | 122 to 407 ms | **missed** |
| A small chain's cost among 1,000 | 0.01 cores, 10 MB | 0.0145 cores, 13.1 MB | **missed** |

## Catching up in a six-node office

At release 0.4, by `bench/outage.py --fastest --set link.share=0.98 --substations 14 --spared 1`. Each figure is one run, the latest last. A quiet machine held all plants, relays and
six office nodes, under TLS and with folders in memory. The links first lose everything, which the plants cannot see. Afterwards they lose 0.2% of files, in bursts. All rows were equal.

| 14 chains | Further options | All current after | Target | Lag p99 of a 15th chain |
|---|---|---|---|---|
| 8 hours, at a 25th of both the rate and the link | `--rate 6000 --mbit 40 --set link.mbit=40` | **85.6, 88.1, 90.9† s** | 95 s | 107, 119, 360† ms |
| The same, losing an office node | `--lose-node 17` | **91.4 s** | 120 s | 105 ms |
| The same through 14 gateways, losing one of those | `--gateways 14 --lose-gateway 17` | **100.6† s** | 120 s | 743† ms |
| 0.81 GB each, on full gigabit links from one-node plants | `--plant-nodes 1 --incompressible --rate 40000 --outage 2400` | 13.1, 17.0, 18.3, 18.8 s | 12.9 s | 183 ms in the first run |
| The same with 1.11 GB each | `--outage 3300` | 17.3, 29.6, 26.7, 24.0 s | 15.9 s | 225, 1,725, 961, 574 ms |

The two runs marked † shared the machine with each other. The first figure of each row without a gateway is from an earlier build.

The last two rows **miss** their targets, and five runs **miss** a lag of 250 ms. The machine's cores stop the last row: in its three latest runs, Weir's nodes used 627 to 870 CPU-s, and 32 cores have 509 in 15.9 s.
The office took 26 to 32 CPU-s for each GB with its three copies, against 19.5 in the first run.
The code does not seem to be the cause: in turn with the latest three runs of 0.81 GB, which added `--running 30`, the earlier build took 30.7, 18.2 and 19.6 s. Why its first runs were quicker is not known.
In the slowest run, the office raised `office_too_slow` and `chain_unreadable`.

These runs were not made on separate machines. There the office's network is the first limit: 14 full links bring 1,666 MB/s, so give each a [gateway](../docs/operate/gateway.md).
Let the diodes of one node fall back on different ones.

## An office whose network is too slow

`bench/outage.py --fastest --set link.share=0.95 --plant-nodes 1 --office 3 --incompressible --rate 500 --peer-mbit 24 --mbit N --set link.mbit=N` caps what flows between office nodes,
so that the backlog needs 43.5 s there. On links of 12, 25, 50, 100 and 400 Mbit/s, it took 119, 65, 50, 45 and 45 s, in one run each on a busy machine at release 0.4.

## The time left

The error is that of the worst reading from a tenth of the way on, as a share of the true time left. The last fifth counts as a fifth, so 4 s off at the end of 90 **miss** the target of 20%.
The runs are those of the sections above and below.

| Catch-up | Error |
|---|---|
| 14 chains after 8 hours, without and with a lost gateway | 16%, 17% |
| One chain after 8 hours on a full gigabit, without and with a gateway | **25%, 26%** |
| One chain after 8 hours, at a tenth of a gigabit and of 100 Mbit/s | 6%, 7% |
| After 1 and 3 hours, at a tenth of a gigabit | **27%, 29%** |
| On a link of 2.5 times the live data | 11%, 16% |
| With 5% and with 30% loss | 11%, **57%** |
| After a diode that took no files (`--shape stall`) | **45%**: the end was shown at 91 s, and came at 84 |
| 14 full links into an office that is short of cores | up to **70%**, but hardly ever shown |
| A resend | **435%**: the end was shown at 156 s, and came at 83 |

On a full gigabit, a third of the backlog is solved and stored after the last packet, and nothing shows that pace in advance.
In virtual time the error is within 20% when the office takes at most 0.7 times what the link brings, and 22% when both are about as fast.

The catch-up that the plant states for 8 hours was within 5% of the truth, in the latest runs without a fault. For 14 full links it stated 11 to 14 s, since it cannot know that the office is slower.
Just after it has sent a long backlog, it states the time of 8 hours for shorter outages too.

## Outages of one chain

These are the seconds until a chain is current, after an outage that the plant cannot see, at release 0.4. Files are lost in bursts of 5.
The *bound* is the missing bytes, divided by what the link delivers beside the live data.

With `budget.catch_up=fastest` and 98% of a gigabit, 8 hours (9.65 GB) took **93.0, 88.2, 87.5, 88.8, 86.8 and 89.3 s**, the latest last. The first **misses** 90, and the bound is 79.1.
An earlier build took 88.0, 87.4 and 87.8 s, in turn with the second to fourth. The third replica followed 6 s later, and all rows were equal.
Through a gateway it took 90.5 and 90.7 s, which **misses** 90. The runs were `bench/outage.py --fastest --set link.share=0.98 --running 30 --incompressible --rate 39950`, which has the usual bytes in a quarter of the samples.
They were on a quiet machine, under TLS and with all folders in memory.

| In the latest three runs, one of them through a gateway | Result | Target | [What stops it](catch-up-costs.md) |
|---|---|---|---|
| The leader, CPU-s for each GB sent | **4.3 to 4.9** | 1.1 | TLS, TCP, hashes, reads and the code's products need 1.2 at their best |
| Its bytes read for each one sent | **2.5** | 1.5 | The extra reads halve the catch-up of an hour's outage |
| Its memory, GB | 1.5 | 2 | |
| The gateway, CPU-s for each GB of backlog | **10.5** | 4 | Files and copies. Its floor is 2.7 |
| An office node that takes the files itself, and is a replica | **12.0, 13.8** | 6 | The same. Its floor is under 4.6 |
| The replica that a gateway calls | **8.5** | 2 | Checking each span and passing it on need 1.9 at their best |
| Another replica | **2.2 to 3.3** | 2 | Files and copies. Its floor is 0.8 |
| Its bytes written for each one stored | 1.01 | 1.2 | |

The next table has single runs of real processes on a very busy machine, by `bench/outage.py --plant-nodes 1 --office 3 --incompressible --running 30` with folders in memory. All rows were equal.
Unless a row says otherwise, rate and link are cut to a tenth: `--fastest --rate 3995 --mbit 100 --set link.mbit=100 --budget 28800`. Shorter outages add `--outage` and `--history`.

| Outage | Took | Target | Options |
|---|---|---|---|
| 7, 54 and 177 minutes and 8 hours, on 90% of a gigabit | 5.3, 16.6, 45.3, 94.9 | 5.9, 17.1, 46.2, 118 | |
| 6, 59 and 180 minutes and 8 hours, on 90% of 100 Mbit/s | **67**, 154, 411, 1,094 | 60, 187, 479, 1,206 | a link of 10, and `link.files_per_hour=5000` |
| 8 hours, then 5% and 30% loss | 101, 157 | 138, 187 | `--drop` |
| 8 hours, and 20 s more in the catch-up | 119 | 131 | `--relapse 40` |
| 40 GB | **403** | 400 | `--rate 16560 --set link.share=0.98` |
| A resend of 8 hours, at a 25th of the scale | 83 | 132 | `--rate 1598`, a link of 40, `--budget 3600 --resend` |
| 5 and 10 minutes, each the whole budget, on a link of 2.5 times the live data | 898, 1,736 | 900, 1,800 | `--rate 39950`, a link of 6.7, no `--fastest` |

The 6 minutes on 100 Mbit/s took 67 s with two more seeds too, and the cause is not known. With 40 GB, live spans and their repeats leave 85% of the link, in which the backlog needs 377 s. That case was not run at full scale, which takes about 190 GB of storage.
On the link of 2.5 times, two resends of 10 minutes arrived within 575 s, for a target of about 760; their rows were not compared. In one, files that were lost later then kept the chain up to 6 minutes behind.

The last table is from the real code in virtual time, at a 16th of the bytes and with a receiver that takes no time (`bench/outage_virtual.py`, worst of two or three seeds).

| Outage | 7 min | 1 h | 3 h | 8 h |
|---|---|---|---|---|
| The default budget, on 21% of a gigabit | 18 | 92 | | 488 |
| `fastest`, on 90% of a gigabit | 5.6 | 18.8 | 46.9 | 96 |
| Its target | 6.5 | 19.3 | 48.8 | 123 |
| 90% of 100 Mbit/s | 38 | 181 | 455 | 1,167 |
| Its target | 66 | 198 | 502 | 1,260 |

By the planner's model, some lengths in between **miss** that target on a gigabit: 30 minutes by 24%, and 2 hours by 8%.
After 8 hours, 30% loss took 1.31 times the bound on a gigabit, and a second outage during the catch-up 1.30 times. A link of 2.5 times the live data took 21.4 hours.
On real processes at a 25th of the scale, a link with 5% loss that was down a quarter of the time took 1.10 times, in one run.

## Through a gateway

At release 0.4, under TLS. A proxy stands in for the WAN, and loses nothing. Where three figures are given, they are runs on a quiet machine. The others are single runs on a busy one.

| | Result | Target | `bench/gateway.py` |
|---|---|---|---|
| WAN bytes for each byte stored | 1.38 | 3 | `--outage 120 --budget 28800 --wan-mbit 50 --round-trip-ms 0 --lag 150` |
| A catch-up through 50 Mbit/s and 40 ms, Mbit/s | 47.3, 47.5, 48.1 | 42.5 | `--outage 900 --budget 3600 --fastest --wan-mbit 50` |
| Lag p99 on a full gigabit, ms | 201, 222, 209 | 250 | `--outage 7200 --fastest --set link.share=0.98 --incompressible --rate 40000 --dir /dev/shm --running 20 --lag 30` |
| Cores while current | 0.14, 0.17, 0.16 | 0.25 | the same |
| Cores in the catch-up, which took 22 s | 0.73, 0.75, 0.86 | 1 | the same |
| Memory, MB | 283, 298, 296 | 1,000 | the same |
| CPU-s for each GB of backlog | **6.5, 6.8, 7.8** | 4 | the same |

The last row **misses** its target: the floor is 2.7, and files and copies take most of the rest. Beside another benchmark, one catch-up used 1.24 cores and 12.5 CPU-s for each GB.

What a lost solver had not finished crosses the link again. At a 25th of the scale, one chain's 8 hours took 95 s with no loss. With a loss a fifth of the way in, they took 103 s if it was a gateway and the diode turned to an empty one,
and 117 s if it was an office node. A node that was lost after 64 s made it 138 s, where release 0.3 took 116.

Over **UDP** with 0.2% of datagrams lost, a gigabit carried 877 to 880 Mbit/s of files, and 919 to 924 at an MTU of 9,000. Debian's udpcast carried 485 to 617 (`bench/udp.py udp udpcast`, three quiet runs).

## A diode that is not as configured

The plant is set up for a gigabit and 14 files a second, and has more to repeat than fits. The share is of the most that the diode can take, and `link.share` caps it at 90% of a gigabit.
These figures are from virtual time at release 0.4, by `build/release/link_pacing folder`; it also takes `http`, `ftp` and `slow-delete`.

| The diode takes | Share in use | Lag, median and p99, s |
|---|---|---|
| 12 files a second | 90% | 0.27, 0.35 |
| 1 file a second | 93% | 3.5, 4.0 |
| 400 Mbit/s | 100% | 0.16, 0.22 |
| 100 Mbit/s and 5 files a second | 100% | 1.1, 2.4 |
| a gigabit, plus 50 ms for each file | 99% | 1.9, 2.3 |
| 8 files a second, at a scan every 10 s | 90% | 9.8, 10.4 |
| 8 files a second, at a scan every second | 46% | 1.2, 2.3 |

After a slow spell, the rate is back in 1 to 7 s. On real processes and a busy machine, an outage of 90 s healed in 9 s at 30, 12 and 8 files a second (`bench/few_files.py`).

## Lag

`bench/main_job.py --marks 20 --seconds 30` runs 14 substations and six office nodes, alone on a quiet machine. Links also truncate, corrupt,
duplicate and reorder 0.1% of files each. Lag runs from a write's acknowledgement to the end of the first query that shows it. Times are the worst chain's.
The last column is commit c6a43c8, from before release 0.1, with its own script at 20 readings a second.

| | Release 0.4 | Release 0.3 | c6a43c8 |
|---|---|---|---|
| Lag p50, ms | 51, 52, 54 | 51, 51, 54 | 55, 54, 57 |
| Lag p99, ms | 91, 102, 118 | 99, 119, 105 | 112, 103, 118 |
| Slowest of 8,000 readings, ms | 160, 160, 211 | 162, 168, 173 | 158, 155, 161 |
| Acknowledgement p99, ms | 13.2, 13.7, 14.4 | 14.0, 12.4, 14.0 | 19.4, 14.6, 16.3 |
| Plant, CPU-ns a sample | 925, 987, 1,097 | 896, 908, 1,077 | 1,660, 1,499, 1,710 |
| Office with the queries, CPU-ns a sample | 1,115, 1,187, 1,334 | 1,021, 1,027, 1,194 | 2,075, 1,885, 2,073 |
| Largest plant node, MB | 145 | 140 | 127 |
| Largest office node with its SQL workers, MB | 691 | 727 | 1,276 |

By the medians, a sample **costs 9% more** at the plant than in release 0.3, and **16% more** at the office. The rise is spread over tagged messages, a poll before each read, a signature for each span and much else.
Most of the lag is the plant's tick of 72 ms. These runs start with no history to repeat, so the links are nearly idle.
In two runs of an earlier build, the machine's host withheld over 40% of its processor time. Lag p99 was then 396 and 521 ms, and in release 0.3 660 and 689.

Acknowledgements **miss** a p99 of 10 ms, and the disk is the smaller cause: with folders in memory it was 11.4 ms. It was 8.9 ms when `--collectors 4` split the large requests, which cost the plant half as much again.
Over 120 s it was 10.1 ms. Lag p99 was then 93 ms, the slowest reading 562 ms, and the largest office node 1,002 MB. Each of these is one run.

## Processor time

`bench/cost.py --dir /dev/shm` runs one substation and six office nodes under TLS, with full repeats and no queries. It measures for 768 s, a whole round of compaction and rollups. Each site's nodes are summed.
The six runs were made side by side on a quiet machine, each on three cores of its own.

| | Release 0.4 | Release 0.3 | Ratio of the medians |
|---|---|---|---|
| Plant, CPU-ns a sample | 1,780, 1,776, 1,776 | 1,682, 1,619, 1,605 | **1.10** |
| Office, CPU-ns a sample | 999, 1,000, 998 | 957, 956, 946 | **1.04** |
| The link, Mbit/s | 193, 193, 193 | 325, 325, 324 | 0.59 |
| Acknowledgement p99, ms | 7.8, 7.7, 8.2 | 9.2, 8.1, 7.8 | 0.97 |

A sample **costs more** than in release 0.3, and **misses** 900 and 550 ns. The kernel, TLS and the C library take half of the time at each site, which alone is about the target. None of Weir's own functions takes over 9%.
A substation costs its plant 0.27 cores, and the office 0.15. [Sizing](../docs/start/sizing.md) turns such figures into machines.

## Ingest

The comparison is with VictoriaMetrics 1.79, and with one substation. A current VictoriaMetrics answers short queries and takes small writes faster than Weir.

`bench/ingest.py --cases mixed --no-influx --connections 8` writes at full speed into four cores of a quiet machine. Weir's three nodes are summed, with their
syncs. VictoriaMetrics 1.79, Debian 12's release and years behind its makers', is one node that answers before it syncs.

| Lines a request | Samples a CPU-second, times VictoriaMetrics' | Release 0.3 | M samples/s | Release 0.3 |
|---|---|---|---|---|
| 2,000 | 2.73, 2.82, 2.77 | 2.75, 2.76, 2.80 | 11.1, 10.8, 10.1 | 10.8, 10.4, 10.8 |
| 200 | 1.58, 1.60, 1.65 | 1.55, 1.47, 1.63 | 2.15, 2.17, 2.14 | 2.28, 2.14, 2.21 |

A node held up to 311 MB. While the machine's host was busy, an earlier build reached only 2.47 and 0.96 times.

## Stored size

Sizes are lossless and include indexes. The demo's data takes 2.23 bytes a sample, and 8.4 with `--incompressible` (`build/release/span_bench`).
`bench/size.py` weighs real data, also in InfluxDB and VictoriaMetrics, which were not run for this release.

| Real data | Bytes a sample |
|---|---|
| indsl-process | 0.179 |
| lbnl-pmu | 3.37 |
| nrel-pv | 1.80 |
| openstef-substations | 0.438 |
| solar-thermal | 0.0543 |
| telegraf-lp | 1.19 |

## Long answers and loading

The whole cluster shares five cores of a quiet machine. Each run of `bench/analysis.py --set budget.catch_up=100s` times a query three times.
The loads are `bench/load.py --samples 5000000 --runs 1`. `bench/queries.py` compares queries with other databases, and was not run for this release.

| | Release 0.4 | Release 0.3 |
|---|---|---|
| A percentile of 13M rows, ms | 93 to 134 | 611 to 704 |
| The same for each hour, ms | 146 to 259 | 574 to 808 |
| A pivot of three such series, ms | 335 to 510 | 4,516 to 5,283 |
| 13M rows as JSON, ms | 314 to 419 | 646 to 795 |
| `weir load` of a wide CSV, M samples/s | 4.9, 5.2, 6.1 | 3.9, 4.2, 4.1 |
| Of a long CSV | 1.9, 2.0, 2.1 | 1.4, 1.4, 1.4 |
| Of line protocol | 3.0, 2.9, 3.3 | 2.3, 2.4, 2.2 |

Loading is 1.3 to 1.4 times as fast, which **misses** its targets of five times for CSV and three for line protocol.
One thread checks a whole file before its first write, and the plant itself then takes only 9 to 11M samples/s.

On an earlier build, Arrow reached curl at 40 to 43M rows/s with four columns, and at 17 to 20M with all (`bench/formats.py --seconds 25`, on all cores).
One follower kept up with 14 substations, with a p99 of 0.31 s behind the office, in the first of two runs of `bench/follow.py --seconds 70`.
It **misses** 1 s on a machine that is short of processor time: its p99 was 77 s in the second, when the machine's host withheld a quarter of that time, and 3 s in a run beside another benchmark.

## Short queries and many users

`bench/small_query.py samples-by-key samples-by-tag --rounds 7` asks one substation for a short series 200 times a second. In `bench/users.py`, 504 users query 14 chains, or 2,000 write one line each,
without a pause. They share five cores of a quiet machine with all nodes.

| | Release 0.4 | Release 0.3 | Target |
|---|---|---|---|
| A query by key, median ms | 1.28, 1.46, 1.45 | 1.17, 1.23, 1.25 | |
| Its CPU-ms | 1.13, 1.35, 1.23 | 1.04, 1.10, 1.05 | |
| A query by tag, CPU-ms | 1.21, 1.18, 1.23 | 0.87, 0.86, 0.93 | |
| 504 users, answers a second | 3,137, 2,875, 3,416 | 380, 333, 486 | 4,000, **missed** |
| Their p99, ms | 253, 297, 203 | 7,517, 8,357, 6,973 | 300 |
| Answers a second with the office `--alone` on the five cores | 3,017, 3,572, 3,940 | 362, 386, 485 | |
| One-line writes a second | 25,864, 27,728, 31,550 | 22,875, 24,226, 34,065 | 65,000, **missed** |

A short query **costs 18 to 39% more** than in release 0.3. That release failed up to five of the 504 users' requests in a run, and this one none. While the SQL workers start, a query can wait 4 s.
A one-line write costs 91 to 112 CPU-µs, where the target leaves 77 for Weir and the client together. Two thirds of the plant's part are in the kernel and the C library, as each request passes between three threads.

## A thousand sites

1,000 uneven sites write 23.5M samples/s into 24 office nodes, by `bench/national_apart.py DIR init --cut 1 --mbit 200 --batch 250ms --outage 240`.
Each node has a machine of eight cores. Ten more such machines each run 100 one-node plants and 115 readers. A reader asks for one short series about every 5 s, and one query in ten names no source.

A tenth of the diodes lose everything for 63 s. An office node is killed 3 s after they come back. Readers and lag are watched for a minute in the outage, and a minute in the catch-up.

There were two runs. The machines' network went through tunnels on their own cores, and their hosts withheld up to half of their processor time.
In the first run, one node lacked half throughout, and often failed to answer once the other was killed. Its machine was replaced for the second run. Ranges are over the ten machines, or over the office's nodes.

| | First run | Second run |
|---|---|---|
| All chains live after a start with 240 s of history | 135 s | 62 s |
| A lone query over all chains, median of 40: a series that none has | 200 ms | 122 ms |
| A series that each has | 407 ms; worst 2.2 s | 232 ms; worst 2.1 s |
| `/status` | 46 ms | 50 ms |
| **In the outage** | | |
| Readers' median | 39 to 52 ms | 36 to 45 ms |
| Readers' p99 | 0.9 to 1.3 s | 0.5 to 0.8 s |
| Failed queries | none | none |
| The other chains' lag p99, until a query shows a sample | 0.5 to 1.8 s | 0.4 to 0.5 s |
| Their lag p99 in the status | 0.96 s; worst 44 s | 0.17 s; worst 2.4 s |
| **In the catch-up, with a node lost** | | |
| All chains live after | 115 s | 63 s |
| Readers' median | 128 to 164 ms | 45 to 55 ms |
| Readers' p99 | **10 to 19 s** | **7.3 to 8.1 s**; worst 16 s |
| Failed queries | **940**, or about one in nine | none |
| The other chains' lag p99, until a query shows a sample | **25 to 38 s** | **1.0 to 2.1 s** |
| Their lag p99 in the status | **25 s**; worst 135 s | 0.79 s; worst 13 s |
| An office node's cores | 1.8 to 2.8 | 1.5 to 2.2 |
| Its memory with the SQL workers, GB | 3.0 to 6.5 | 2.6 to 4.2 |

No chain halted. At the end, the office had exactly the 10.5 and 6.9 billion samples that the plants had saved. The readers check only that an answer finds their series, and all did.

With a node lost, both runs **miss** the targets of 2 s for readers and 1 s for lag. The cause in the second run is not known.
The lone query **misses** 20 ms, since it makes a quorum read of each chain.

With the large sites cut to a fiftieth, a chain cost the office 0.0145 cores and 13.1 MB, which **misses** 0.01 and 10. That is one run of an earlier build on one machine (`bench/national.py --outage 240`), with folders in memory.

## Years of history

`bench/aged.py` at release 0.4, on a busy machine with a warm page cache. Its files have the number and ages of real ones, but hold only the series that are asked for.

| | Result | Options |
|---|---|---|
| A node with 7 chains of ten years: start, memory | 2.0 to 2.7 s and 1,150 MB, on a quiet machine | `--repeats 3` |
| A year's `trend` of a 50 Hz series | 35 to 88 ms; without rollups, 10 to 11 s | `--years 1 --phasor` |
| The same from a store with 20 ms a request | 134 to 185 ms, and 44 to 97 when repeated | `--years 1 --phasor --cold` |
| Ten seconds of raw rows from that store | 65 ms | the same |
| A breaker that has been quiet for a year | 11 to 20 ms | either |
| An emptied node serves one chain's cold year | 7.4 s, which grows with the years | `--years 1 --cold` |
| A month's bill for 200 meters at 1 Hz | 0.9 to 1.0 s, and 2.6 CPU-s | `--years 0.25 --meters 200` |

By extrapolation, 2,000 such meters take 3.3 s on 8 cores. On an earlier build, merged rollups took 0.67% of the disk for 10 GB of the demo's data.

## Sensors that get an answer

`bench/sensors.py answers`. The made-up site has ten series of each kind, whose truths are known. Each meter is asked for six monthly totals, and each sensor for 14 daily means.
The last column is after [`weir sensors suggest` and `import`](../docs/use/sensors.md), with no correction by hand.

| Answers | Asked | Release 0.3 | Nothing declared | As suggested |
|---|---|---|---|---|
| Meters that keep moving, half of which roll over | 120 | 110 | 110 | 120 |
| Solar meters that are read daily | 60 | 38 | 0 | 60 |
| Other meters that rest: solar, charger, shop, boiler, pump, coarse | 360 | 346 | 0 | 360 |
| Meters that freeze, in six ways | 360 | 240, 102 wrong | 58 | 98 |
| Polled sensors, some with lost polls or a burst, and time switches | 560 | 560 | 523 | 560 |
| Breakers, tap changers, setpoints and sensors with a deadband | 840 | 840, 280 wrong | 0 | 840 |
| Polled sensors that die | 280 | 161 | 131 | 161 |
| Sensors with a deadband that die | 140 | 100, 22 wrong | 0 | 90, 3 wrong |
| Real data: hourly means, in four public data sets | 63,573 | 63,573 | 63,512 | 63,551 |
| Real data: days of five counters of a solar heater | 50 | 47 | 9 | 26 |

The 3 wrong means leave out the time between a sensor's last sample and its death, as their `coverage` says. The real data has no known truths. Of its 24 days that stay withheld, 20 are of two counters that
never move, and in three a counter falls.

With 50,000 rules and 560,000 series (`bench/sensors.py cost`, on a busy machine), an import takes 0.9 s. A `trend` of one series takes as long as without rules, and one of all series 0.4 s longer.

## Losing a node

`bench/faults.py`, also with `--gateway`, at release 0.4: one run at 150,000 samples/s and 0.2% file loss, with faults of 19 s. The machine was busy, and overloaded during the stops and the leader's kill.
Each figure is the longest wait of a client at any node but the faulty one. The office replica also takes the diode's files. No read went back, and all samples arrived.
Alarms are those at the office when the fault ended. Rows marked † are from a later build. In the others, an alarm can linger from the row before.

| Fault | Write, s | Query, s | Lag, s | Alarms |
|---|---|---|---|---|
| A plant's leader is stopped | 0.10 | 1.93 | 6.9 | `log_voter_down` |
| A plant's leader is killed | 0.49 | 1.66 | 2.1 | `log_voter_down` |
| A plant's leader freezes | 0.45 | 0.18 | 0.1 | `log_voter_down` |
| A plant's leader is cut off from its peers | 0.48 | 0.15 | 0.2 | `log_voter_down` |
| A plant's leader is cut off from one peer | 0.60 | 0.22 | 0.3 | `plant_path_bad` |
| A plant's leader is cut off from the diode | 0.06 | 0.18 | 5.2 | `outbox_unwritable` |
| A plant's leader loses large packets | 0.61 | 0.10 | 0.1 | `log_voter_down` |
| A plant's leader receives at 10 Mbit/s | 0.10 | 0.09 | 0.2 |  |
| A plant's leader takes 0.3 s to sync | 0.06 | 0.23 | 0.1 | `disk_slow` |
| A plant's leader hangs in syncs | 0.04 | 0.14 | 0.2 | `disk_slow` |
| A plant's leader hangs in reads | 0.07 | 0.23 | 0.2 | `disk_slow` |
| A follower is stopped | 0.04 | 0.07 | 0.2 | `log_voter_down` |
| A follower is killed | 0.02 | 0.08 | 0.1 | `log_voter_down` |
| A follower freezes | 0.04 | 0.14 | 0.1 | `log_voter_down` |
| A follower is cut off from its peers | 0.03 | 0.07 | 0.2 | `log_voter_down` |
| A follower is cut off from one peer | 0.04 | 0.07 | 0.1 | `plant_path_bad` |
| A follower is cut off from the diode | 0.03 | 0.07 | 0.1 | `outbox_unwritable` |
| A follower loses large packets | 0.04 | 0.07 | 0.1 | `log_voter_down` |
| A follower receives at 10 Mbit/s | 0.02 | 0.08 | 0.1 |  |
| A follower takes 0.3 s to sync | 0.03 | 0.07 | 0.1 | `disk_slow` |
| A follower hangs in syncs | 0.02 | 0.08 | 0.1 | `disk_slow` |
| A follower hangs in reads | 0.02 | 0.06 | 0.2 | `disk_slow` |
| An office replica is stopped | 0.10 | 1.72 | 1.9 | `office_node_down` |
| An office replica is killed | 0.15 | 0.42 | 0.3 | `office_node_down` |
| An office replica freezes | 0.09 | 0.18 | 0.8 | `office_node_down` |
| An office replica is cut off from its peers † | 0.03 | 0.56 | 2.3 | `office_node_down` |
| An office replica is cut off from one peer | 0.06 | 0.32 | 0.6 | `office_path_bad` |
| An office replica is cut off from the diode † | 0.02 | 0.02 | 0.8 | `diode_turned_away` |
| An office replica loses large packets † | 0.02 | 0.62 | 1.2 | `office_node_down`, `office_path_bad` |
| An office replica receives at 10 Mbit/s | 0.03 | 0.05 | 0.2 |  |
| An office replica takes 0.3 s to sync | 0.07 | 0.27 | 0.3 | `disk_slow` |
| An office replica hangs in syncs | 0.05 | 0.17 | 0.3 | `disk_slow` |
| An office replica hangs in reads | 0.04 | 0.22 | 0.2 | `disk_slow` |
| A gateway is stopped | 0.12 | 1.91 | 24.4 | `gateway_silent`, `silent` |
| A gateway is killed | 0.05 | 0.23 | 24.2 | `gateway_silent`, `silent` |
| A gateway freezes | 0.10 | 0.15 | 25.0 | `gateway_silent`, `silent` |
| A gateway is cut off from its peers | 0.05 | 0.25 | 19.6 | `gateway_silent`, `silent` |
| A gateway is cut off from one peer | 0.08 | 0.33 | 0.2 | `loss_over_budget` |
| A gateway is cut off from the diode | 0.06 | 0.08 | 19.2 | `loss_over_budget`, `silent` |
| A gateway loses large packets | 0.04 | 0.12 | 28.6 | `loss_over_budget`, `silent` |
| A gateway receives at 10 Mbit/s | 0.03 | 0.10 | 0.1 | `loss_over_budget` |
| A gateway takes 0.3 s to sync | 0.04 | 0.11 | 0.2 | `loss_over_budget` |
| A gateway hangs in syncs | 0.03 | 0.11 | 0.1 | `loss_over_budget` |
| A gateway hangs in reads | 0.06 | 0.28 | 0.1 | `loss_over_budget` |

In five runs, queries waited 0.4 to 0.7 s while a replica lost large packets. The first write through the faulty plant node itself can wait 4 s. A slow port that causes no wait raises no alarm.
A gateway's bad disk raises `disk_slow`, which its rows predate. While a chain's only gateway is away, that is an outage.
