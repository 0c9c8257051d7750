# What separate machines showed

On one machine every copy shares a disk and a scheduler, and the network is free. `bench/fleet.py` runs the same
job over many. Current figures are in docs/reference/performance.md.

**Catch-up was as planned.** 14 one-node plants came back from 8 hours in 537 to 545 s, where the planner says 540. The
link is the bound, and the office kept up: installing files costs it little. Three of those chains went unchecked, since
the office did not answer within 130 s. The check is now a step of its own, and hashes a chain's 4.3 billion rows in 44 to 230 s.

## The problem: a lag tail of seconds

A backlog arrives as minute files, and the office then compacts all of it. In those minutes lag p99 was 272 ms with
14 chains on six nodes, and 1.6 s with 35. Two of the six machines were out of processor, and nobody knew why those two.

The first guess was that queries lost the processor to compaction, since both ran at nice 10. Compaction at nice 19
is the right order, but did not help: 1,642 ms became 1,775. The causes were elsewhere.

| Cause | How it showed | Change |
|---|---|---|
| Placement fills the emptiest three nodes, so six nodes form two fixed triples. Every query went to the first of its triple. | reading the code for "why two of six" | nodes take turns to be first (859796c) |
| A compacted file was written to the page cache and synced once. | a 35 kB append and sync waited 348 and 645 ms beside a 1 GB file | each MiB is sent to the disk as it is written: 6 and 20 ms (75c1c22) |
| Each SQL worker fetched all 40,000 names of each chain that it touched, and a stall started more workers. | 3.7 to 7.9 GB a node with its workers | the replica looks names up (8789b57, [small-queries.md](small-queries.md)) |
| Reports walked every span of every chain, ten times a second. | two fifths of the loop in `perf`, with 3 minutes of history | running totals (a6eb2c4) |

A sync every 8 MiB instead of write-behind gave 8 and 31 ms, and made the large write a tenth slower.

Reading at whichever replica is nearest was not tried. A replica that is read merges its live spans in memory, which
costs about as much as sealing, so all nodes prefer the same one.

## Before and after

`bench/fleet_local.py`, 35 chains into six nodes of three cores, after an 8-minute outage with `budget.catch_up=60s`.
One quiet machine, b97fa0e and a6eb2c4 alternately. The later commit also has the faster span codec.

| | b97fa0e | a6eb2c4 |
|---|---|---|
| Worst lag p99 just after the catch-up, ms | 2,645, 2,719, 1,726 | 493, 621, 993 |
| Median chain's p99 then | 1,494, 1,500, 1,169 | 298, 353, 339 |
| Worst p99 in the next 45 s | 399, 387, 164 | 327, 301, 268 |
| Median chain's p99 then | 177, 162, 124 | 261, 194, 190 |
| Slowest dashboard panel, s | 3.3, 2.9, 3.0 | 0.83, 0.73, 0.79 |
| Largest node with workers, GB | 7.7, 7.9, 7.5 | 2.8, 2.6, 2.8 |

The median chain got worse in the later window, and the cause is not established. All 41 nodes shared one disk, where
even acknowledgements had a p99 over 200 ms. That budget also seals every 15 s, so compaction never paused and the
window was not steady. The scale runs therefore use the default budget, and last for one whole cycle of compaction.

## Tried and not kept: compaction in the idle class

At 140 chains the 18 worst chains, apart from those of one overloaded plant machine, were all read on two machines.
Their tail began when compaction did. Linux treats a core that runs only `SCHED_IDLE` work as free, which nice 19
does not do. Nine chains into three one-core nodes, on two machines, the two builds alternately:

| Worst lag p99 just after a catch-up, ms | nice 19 | `SCHED_IDLE` |
|---|---|---|
| First machine | 603, 907 | 542, 686 |
| Second machine | 1,515, 1,210 | 1,033, 1,240 |

That is within the spread. A thread in that class can also hold an allocator's lock for five times as long on a full
machine. The change was two lines, and was never committed.

Sealing stays level with queries. Any lower, and heavy queries could starve it until the bound on unsealed spans
stops the chain.

## Other findings

**The network's tail is the lag's.** At 70 chains the p99 sat about 200 ms above the usual, which is TCP's shortest
timeout. The four plant machines had 556, 1,089, 1,382 and 2,890 timeouts, and median p99s of 132, 246, 295 and 329 ms.
The counts also cover other runs, so this is a correlation only.

**Memory was mostly free memory.** Returning it every 20 s took an office node with 35 chains from 1,025 to 1,672 MB
down to 601 to 1,039 MB.

**The check was slower than the job.** Hashing 14 chains of 90 million rows took five minutes. With packed pages and
filters on names ([scans.md](scans.md)), 12.5 billion rows take about half a minute on 13 machines.

## Where the lag goes

With full carousels on 16 machines, ff34ae3 had a lag p99 of 235 ms for the median chain and 316 for the worst, against 91 on one machine
with empty ones. The suspects were the size of a file, compaction and starved machines. A build with a timestamp at each
stage followed 28,500 marks of 14 chains, on 62 machines and at c562218. Clocks were aligned by the quickest messages.

| Stage, ms | p50 | p99 | Mean in the slowest 2% |
|---|---|---|---|
| waiting for the tick | 32 | 69 | 43 |
| committing and encoding it, packing the file | 5 | 9 | 5 |
| waiting for the upload before | 0 | 24 | 46 |
| upload to the diode | 16 | 78 | 100 |
| the wire | 16 | 30 | 31 |
| upload to the office | 17 | 66 | 47 |
| intake, and two replicas' syncs | 5 | 10 | 4 |
| the query, with the probe's pause of 10 ms | 14 | 45 | 21 |
| all | 116 | 255 | |

**The machines were not starved.** None was 40% busy, steal was at most 4%, and a real-time sleeper never woke 15 ms late.
**Compaction costs only the query**: its p99 was 110 ms while the backlog was compacted, and 194 ms on office nodes of two cores.

**The network has its share.** Without Weir, 16 pairs of machines sent 1.9 MB every 72 ms. A median took 10 to 39 ms, and 5 of
8,900 stalled for about 200 ms. Pacing the socket at 1 or 2 Gbit/s gave 5 and 12 stalls, and CUBIC for BBR gave 12.

**The product's share was uneven files.** The median was 2.0 MB, but p90 3.6 and the largest 10. Shards were ordered as the tick began,
and read while it committed. Whichever won, by a millisecond, decided whether they rode in this file or the next, so files
had none, one or two ticks' worth. And a late upload was made up for in the very next file.

| Option | |
|---|---|
| **Order shards as a file is loaded, and pay arrears in sixteenths** | built: fa51c18 |
| Small live files between larger ones of repeats | the file rate is capped, and a diode has one lane: live spans would wait behind larger files |
| The office acts on a file's live packets before its upload ends | not built. It would save up to the second upload, 17 to 26 ms, but not touch the stalls, nor help a landing folder |
| A second upload beside one that stalls | built later: [stalled-uploads.md](stalled-uploads.md) |

The plants were restarted with each sender in turn, for 100 s each. The first pair ran on other machines, and its other two pairs'
results were deleted by mistake before they were read.

| | Before | Even files |
|---|---|---|
| First pair: file p90, p99, MB | 3.5, 5.1 | 2.0, 2.3 |
| First pair: lag p50, p90, p99 of all marks, ms | 112, 179, 331 | 115, 152, 231 |
| Lag p50, median chain | 110; 127, 129, 126 | 116; 136, 138, 134 |
| Lag p99, median chain | 286; 268, 271, 288 | 215; 240, 247, 263 |
| Lag p99.9, median chain | 424; 428, 407, 438 | 310; 324, 313, 365 |
| Lag p99, worst chain | 675; 885, 510, 643 | 538; 416, 680, 555 |

The median chain's tail is shorter in every pair, and its p50 is 6 to 9 ms longer, since no file is nearly empty any more. The
worst chain is within the spread. A stall of 220 ms was often followed by one of 490, and the 6 MB file that made up
for the first was blamed. That was wrong: with even files the second stall is still there.
