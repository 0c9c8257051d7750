# Where the time goes: the main job at full size

The main job is to make 14 chains current after eight hours in which nothing crossed, and no plant was told. On one machine, at a 25th of the
rate and the link, that took 88 s, which is near the limit. **At full size, on separate machines, release 0.4.1 took 201 s. The limit is 79 s.**
So the small run had hidden the real bottleneck, and each large change is now followed by a full-size run with `bench/fleet.py`, whose table goes here.

## The set-up, and the limit

Each of 14 substations has a backlog of 9.55 GB, and goes on writing 150,000 samples/s. Its gigabit link loses 0.2% of files, in bursts of five.
The settings are `budget.catch_up=fastest` and `link.share=0.98`, under TLS.

A site is one virtual machine of 8 cores, with three plant nodes whose data is in memory, the relay, and a gateway whose cache is on disk.
The office is 21 such machines, because each has only 24 GB of disk, which holds two replicas. They stand for six servers of 28 cores.
Their network is a tunnel that runs on their own cores, with a round trip of 3 ms.

The limit is one backlog divided by what a link carries beside the live data: 9.55 GB at 121 MB/s, or 79 s. Nothing else need be slower.
Two copies of 14 backlogs in that time are 161 MB/s for each office machine. Such machines were measured to take 250 to 311 MB/s of bare TCP
while they sent as much, and to write 340 to 400 MB/s.

## Release 0.4.1 (25ec46c1)

This is one run. All 61.0 billion rows were compared, and were equal.

| Seconds until | Half of the chains | 90% | The last | One chain alone |
|---|---|---|---|---|
| half of the backlog is solved | 75 | 85 | 98 | 80 |
| 99% is solved | 88 | 100 | 132 | 95 |
| 99% has left the gateway | 116 | 165 | 195 | 102 |
| queries see a tenth | 94 | 105 | 138 | 97 |
| **the chain is current** | **121** | **172** | **201** | 105.5 |
| the third replica has it | 156 | 226 | 226 | 156 |

The long tail, from the 90% to the last, is 29 s. The machines' time up to the 90%, as means:

| | Weir computes | Sending, and other programs | Waiting for a disk | Withheld by the host | Idle | Network, MB/s | Disk, MB/s |
|---|---|---|---|---|---|---|---|
| Sites | 21% | 4% | 0% | 7%, at most 29 | **68%** | 61 out | 85 |
| Office | 12% | 10% | 0% | 9%, at most 34 | **69%** | 105 in, 72 out | 107 |

| 7,432 queries meanwhile | Median, ms | Slowest 1%, ms | Refused |
|---|---|---|---|
| Short, with `source` | 22 | 249 | 6 of 4,450 |
| Short, without | 76 | 8,430 | 30 of 728 |
| A dashboard's three panels | 28 to 44 | 309 to 1,153 | 2 of 2,254 |

| Cost, with live data and readers | CPU-s a GB | Bytes written for each |
|---|---|---|
| Gateway, until the 90% | 13.3 | 2.7 |
| Office, until the 90% | 26.1 | 2.9 |
| Office, from then until 300 s, while it compacted and made rollups | 36.4 | 1.2 |

Once a chain was current, its lag had a median of 0.19 s and a p99 of 1.0 s.

**The machines mostly waited**, so the cure is in how they coordinate.

1. They first waited for the solver. When a link had brought a backlog's worth of bytes, at 80 s, its gateway had solved only 45 to 71%.
   The rest came out in a rush at the end, and until then the office's network stood half idle.
2. They then waited for one path. A backlog went to one office node, and from there to one more. While over 0.3 GB waited, it moved at 216 to
   349 MB/s for four chains, at 101 to 141 for eight, and at 57 and 64 for the last two.
3. Queries waited for replicas to agree. With no node down, four chains were unreadable, one for 50 s, because their three replicas stood at three positions.

**The last chains were last because of slower machines**, which the design waits for. Two replicas of the chain that took 172 s had 34% and 24% of
their time withheld. The site that took 201 s had 28% withheld. Its link then carried 87 MB/s in place of 122, and its gateway sent 57 MB/s to three
sound replicas, though the machine was still 30% idle. So its steps waited for each other.

Pausing processes on one machine did not show this tail. With two office nodes and a leader stopped for 30 ms in every 100, four chains healed two hours in 23 s, for a bound of 19.

Six office machines at a quarter of the rate and link, without gateways, took 94, 104 and 106 s for half, 90% and the last.

## What follows from it

| Wait | Change |
|---|---|
| The rush | a schedule that lets the gateway solve most of a backlog as it comes |
| A slowed site | a pipeline at each end of the diode |
| One path | one transfer that uses several paths and holders, and moves a slow one's work |
| Replicas at three positions | a record of what the office shows, so that a read waits for no chain |

## After the two sweeps, the pipelines and the one transfer

The question for separate machines: do these three changes end the rush and the one slow path at full size, where hosts withhold time and ports are short? One machine cannot hold the 134 GB three times, and did not show the tail before.
The set-up must be the same as above, to compare.

There were two runs, one after the other on the same 35 machines. In each, all 60.8 billion rows were equal.

- **Without the transfer** is commit 3146f3b2, which has the two sweeps and the pipelines at both ends. **It took 159 s.**
- **With the transfer** is the switch of commits 597d3f3b to a8ffa58d, built just before their last rebase. **It took 101.6 s, or 1.29 times the limit.** That switch is [not in use](one-transfer.md), because three tests fail with it.

| Seconds until half, 90% and the last chain | 0.4.1, on other machines | Without the transfer | With it |
|---|---|---|---|
| the link has carried a backlog's bytes | | 78, 80, 81 | 78, 78, 78 |
| half is solved | 75, 85, 98 | 66, 69, 71 | 65, 70, 70 |
| 85% is solved | | 83, 85, 87 | 83, 84, 85 |
| 99% is solved | 88, 100, 132 | 85, 88, 89 | 85, 86, 86 |
| 99% has left the gateway | 116, 165, 195 | 117, 150, 153 | 90, 95, 97 |
| **the chain is current** | **121, 172, 201** | **121, 156, 159** | **94, 101, 102** |
| all replicas have it | 156, 226, 226 | 162, 198, 207 | 101, 106, 108 |

| Up to the 90% | Weir computes | Sending, and other programs | Waiting for a disk | Withheld by the host | Idle | Network, MB/s | Disk, MB/s |
|---|---|---|---|---|---|---|---|
| Sites, without | 18% | 4% | 1% | 7%, at most 32 | 70% | 68 out | 94 |
| Sites, with | 21% | 5% | 1% | 2%, at most 8 | 71% | 110 out | 146 |
| Office, without | 10% | 11% | 0% | 12%, at most 33 | 67% | 110 in, 74 out | 110 |
| Office, with | 17% | 14% | 0% | 10%, at most 32 | 58% | 192 in, 138 out | 192 |

| | 0.4.1 | Without the transfer | With it | Aim |
|---|---|---|---|---|
| Gateway, CPU-s a GB until the 90% | 13.3 | 11.6 | 9.6 | 5 |
| Bytes that it writes for each | 2.7 | 1.55 | 1.54 | |
| Plant's three nodes, CPU-s a GB, with live data | | 7.4 | 4.4 | |
| Office, CPU-s a GB until the 90% | 26.1 | 20.0, for 2.7 copies | 21.7, for 3.0 | 11 |
| Queries refused | 38 of 7,432 | none of 5,900 | none of 4,640 | none |
| Short query with `source`, median and slowest 1%, ms | 22; 249 | 29; 686 | 36; 350 | |
| The same without | 76; 8,430 | 75; 15,223 | 102; 10,117 | 250 |
| Lag once current, median and p99, s | 0.19; 1.0 | 0.19; 0.46 | 0.17; 0.40 | 0.25 |
| A small sync at the office, p99, ms | | 13.4 | 7.8 | |

**What each change gains.** The two sweeps and the pipelines bring the last chain's solving from 132 s to 89. A site with 32% of its time withheld now filled its link to within 3%.
But the median chain gained nothing, because it still waits for its one path into the office. The transfer ends that wait, and with it most of the tail: from the 90% to the last is 1 s, and chains with a replica
that lost 29% of its time were current after 91 and 94 s. The run with the transfer had no site that was slowed by more than 8%, so a slow site beside the transfer is still unmeasured, and part of its gain may be luck.

**What stands between 102 s and 90.** Solving ends at 85 to 86 s, and half of a backlog still comes out in the last 20 s. Office machines took 192 MB/s as a mean, of the 250 to 311 that they can, and they spent that on third copies too.
The last three chains each had a replica with 17 or 31% withheld, though others with such a replica were quick. That was not traced. So the next steps are to solve earlier, and to hold third copies back in the last seconds.

**Readers are no better.** A query without `source` still waits for the slowest chain, and one chain raised `chain_unreadable` in each run. That is [the board's](board.md) job. The syncs here are quick enough for it.

## After earlier solving, and third copies that wait

Three questions need separate machines. Do [riders in step](riders-in-step.md) and third copies that yield shorten the last 15 s? Does a port take more when it sends nothing, which decides whether third copies cost a node its intake?
And what do two slow office machines and a slow site cost, beside the transfer?

One run of commit 0bef2fb4, on 35 other machines, **took 107 s**. All 60.8 billion rows were equal, and no query was refused.

| Seconds until | Half of the chains | 90% | The last |
|---|---|---|---|
| the link has carried a backlog's bytes | 78 | 82 | 88 |
| half is solved | 64 | 66 | 74 |
| 85% is solved | 85 | 90 | 97 |
| 99% is solved | 87 | 92 | 99 |
| 99% has left the gateway | 91 | 99 | 103 |
| **the chain is current** | **97** | **103** | **107** |
| all replicas have it | 114 | 129 | 130 |

| Up to the 90% | Weir computes | Sending, and other programs | Waiting for a disk | Withheld by the host | Idle | Network, MB/s | Disk, MB/s |
|---|---|---|---|---|---|---|---|
| Sites | 29% | 6% | 1% | 3%, at most 24 | 61% | 102 out | 133 |
| Office | 23% | 16% | 0% | 5%, at most 22 | 55% | 169 in, 114 out | 169 |

- **The two changes gained nothing that one run can show.** These machines were slower: the office took 29.6 CPU-s a GB and a gateway 13.1. Third copies came 20 s later, as they now wait.
- **The last two chains were last because of their sites,** which had 12% and 24% of their time withheld. Their links carried a backlog's bytes only after 82 and 88 s. The other twelve were current after 92 to 99 s.
- **What a node sends costs it as much intake.** Bare TCP into a machine that sent nothing ran at 281 to 600 MB/s, with a median of 435. While each also sent, it ran at 140 to 401, with a median of 235.
- **These 21 machines are harsher than the six servers that they stand for.** 28 replicas must be whole before all chains are current, so at least seven machines must each take two backlogs. With half of each unsolved at 64 s, that takes until 99 s at 280 MB/s.
  Six servers with 1,150 MB/s would need until 86 s.

The recorders showed two causes later. On these machines the first touch of fresh memory costs about 6 CPU-s a GB, and the relay kept over 1 GB of files for replays, which held the slowest site's uploads back for 45 s.
Live spans also trailed each backlog by 1.5 to 3 s. Both are mended.

## After the switch to the board

The questions: do readers still wait for the slowest chain at full size, and does the board keep up beside a catch-up that fills the ports? What is the worst of three runs? And what do slow machines and a lost node cost?

Commit 08c99030 ran five times on one set of 35 machines. Each site's history was built once, and copied for the later runs. **The three plain runs took 110, 137 and 97 s.** No query was refused in those whose records we have.
All rows were equal, but the first run's script was ended before it had compared one of the 14 chains, and most of that run's records were overwritten.

| Seconds until half, 90% and the last chain | First | Second | Third |
|---|---|---|---|
| the link has carried a backlog's bytes | | 78, 79, 79 | 78, 78, 79 |
| half is solved | | 63, 65, 65 | 63, 65, 65 |
| 99% is solved | | 85, 87, 87 | 85, 86, 87 |
| 99% has left the gateway | | 93, 99, 123 | 90, 94, 94 |
| **the chain is current** | **98, 109, 110** | **98, 106, 137** | **94, 97, 97** |
| all replicas have it | | 121, 148, 165 | 112, 116, 119 |

| Up to the 90% | Weir computes | Sending, and other programs | Waiting for a disk | Withheld by the host | Idle | Network, MB/s | Disk, MB/s |
|---|---|---|---|---|---|---|---|
| Sites, second run | 25% | 6% | 1% | 1%, at most 13 | 67% | 100 out | 132 |
| Sites, third | 25% | 6% | 1% | 0%, at most 1 | 67% | 110 out | 143 |
| Office, second | 21% | 17% | 0% | 6%, at most 21 | 57% | 158 in, 107 out | 158 |
| Office, third | 20% | 17% | 0% | 2%, at most 11 | 62% | 174 in, 118 out | 174 |

| | Second | Third | Before the board | Aim |
|---|---|---|---|---|
| Short query without `source`, median and slowest 1%, ms | 32; 501 | 22; 135 | 138; 7,521 | 250 |
| The same with `source` | 34; 179 | 30; 160 | 47; 520 | |
| Lag once current, median and p99, s | 0.22; 0.52 | 0.19; 0.43 | 0.21; 0.46 | 0.25 |
| CPU-s a GB until the 90%: office; gateway | 27.2; 12.6 | 24.0; 11.9 | 29.6; 13.1 | 11; 5 |

**Readers no longer wait for the slowest chain.** The sites no longer make a tail either: every link and solver ended within 2 s of the others.

**The second run's last chain was last because of one slow office machine,** which had 30 to 43% of its time withheld from 90 s on. The chain's gateway sent only 70 to 110 MB/s from 60 s to 130, while the ports of its other two replicas had room.
So the transfer did not move that machine's work, though its model does. We suspect that the slow node stayed one of the chain's two doors, and did not trace it. That comes first.

**What stands between 97 s and 90** is as before: solving ends at 85 to 87 s, half of a backlog comes out in the last 22 s, and seven machines must each take two backlogs through a port of about 250 MB/s.
The model gives 96 s if the gateway also feeds the second replica, and 92 s if its cache counts as a copy.

### Slow machines and a lost node

The fourth and fifth runs had a fault each. All rows were equal in both.

| | Current: half, 90%, last | Target | All replicas, last | Slowest 1% without `source` |
|---|---|---|---|---|
| Two office machines and one site are paused for 30% of the time | 95, 102, **106 s** | 100 s | 125 s | 327 ms |
| One office node is killed at 60 s | 97, 105, **111 s** | 105 s | 140 s | 286 ms |

The office refused no query in either. In the second, 13 queries got no answer at all; we take them to have been sent to the killed node, and did not check each.
The two chains that lost a replica were current at 93 s, and raised `no_room_to_move`.
Each case ran once, and the plain runs differ by 40 s, so these figures do not say what a fault costs.
