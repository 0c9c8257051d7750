# Fewer rounds, messages and checks at a plant

The aim was still half of fe9868f's CPU a sample ([the first attempt](plant-wake-ups.md)). **It is missed:** 0.56 to 0.61 of it, with
that day's work on [the link](byte-cost.md), the parser and the codec. Every figure is from a 32-core virtual machine at a load of 20 to 200,
with one shared disk. Only builds that ran side by side can be compared.

## What costs

A paced plant is idle nine tenths of the time, so each event finds a sleeping processor with cold caches. By `perf` and the
threads' own counts, a wake-up costs 40 to 70 µs, a peer message 130 to 200 µs at its two ends, and a sync 230 to 400 µs. At 150,000
samples/s, one more sync a second on each node is 6 ns a sample. So the thing to cut is the number of events:

| Each second, for 20 writes and 14 files | Before | Now | Floor |
|---|---|---|---|
| Syncs of the log, on all nodes | 102 | about 45 | 40 |
| Messages for the log | about 200 | about 100 | 80 |
| Messages with live spans | 28 | about 10 | |
| Decodings of a live span, besides sealing it | 2 | 1 | 1 |

The messages are counted from the protocol, not measured. The floor, about 170 ns, is that of a write that enters at a follower.

## Each change

Three nodes under TLS, with one collector at a follower and no office. The figure is the fall in CPU-ns a sample, in each of three runs beside the build before it.

| Change | Gain |
|---|---|
| A tick is closed together with the last write before each file (d28c66a) | 93, 133, 76 |
| The leader proofreads a live span, and followers only hash their own rows (cf98998) | 80, 100, 14 |
| Entries renew the lease (2cd6933); followers count ticks when a message wakes them (c6d6ac3). Not timed apart | 21, 71, 31 |
| Several live spans share a message (8e08158) | 34, 27, 68 |
| The third node gets routine entries in batches (de78a49) | 38, 39, 70 |
| A cancelled timer wakes nobody (59ff73f) | 4, 12, 77; in the loop's thread alone 8, 9, 13 |

`bench/cost.py`, fe9868f beside 8df38f0, with every row checked: 2,430 and 1,379; 1,945 and 1,190; 2,362 and 1,331.
Of what remains, about 500 is the link, and 230 encoding and sealing.

### Ticks

Fourteen of every 34 rounds carried nothing but a tick. Only the last option was built.

| Option | |
|---|---|
| Close a span without a log entry | A new leader would cut elsewhere, and rows carry their tick's position |
| A tick behind every write | 20 spans a second for 14, and more under many collectors |
| Let a file leave with the first write of its period | Files would be 0 to 144 ms apart, and the sender earns its credit by even ticks |
| **Guess the last write before the file, from the last two gaps** | The sender is untouched. A wrong guess costs one more span, and a right one lets the file leave without waiting for a commit |

In the simulated test, 92 of 100 ticks ride. Collectors that write at random gain less.

### Who decodes

Both followers decoded every live span, to catch the leader's bad memory. The leader can catch that itself: a bit that flips before its
proofreading fails the row checksum, and one that flips later fails the byte checksums. A wrong row that it encodes faithfully fails the
followers' own row checksum. The office now gets only proofread spans, too. What is given up is a processor whose mistake in
encoding is undone by its own decoding; the followers would have caught that.

### The third node

The earlier entry feared for the slowest answers, since a commit now waits for two named disks and not the quicker two of three. So the third
is sent everything once a commit has taken 3 ms, which bounds the harm. Acknowledgement p99 was 24.9, 18.4 and 16.9 ms with batches, and 25.6, 21.6 and 17.9 without.
On so busy a disk that limit is often reached, which costs the loop 9 ns. With writers on all three nodes nothing is held back: 0.83 and 0.93M samples a CPU-second
against 0.83 and 0.92. The price is that the third copy of a write is up to 0.2 s late. The build without them is 8e08158; to go back, make `Replica::is_routine` false.

Small requests on 8 connections turned out a quarter slower than at fe9868f, and we suspected the batches. In one pair of runs they gave 1.89M samples/s, and 1.66M without them. So the cause is still unknown.

That limit needs a timer for each commit, and a condition variable's deadline cannot be moved without waking its thread. Hence the timerfd.

## Failover

The reported regression, 0.53 s against 0.48 from two rounds, was noise. Over 24 pauses of the leader each, side by side, no write was saved for:

| | Mean, s | Worst |
|---|---|---|
| fe9868f | 0.470 | 0.602 |
| 4dd3edd | 0.448 | 0.599 |
| Timeouts of 8 or 9 ticks for 8 to 12 (61e97f3) | 0.399 | 0.450 |
| The same with the third node's batches; fe9868f beside it had 0.445 and 0.580 | 0.399 | 0.468 |

The shortest timeout is unchanged. The wide spread was there to prevent split votes, which the trial vote already settles.
`bench/failover.py`, three rounds: writes resume after a median of 0.40 s when the leader is killed, and 0.37 s when it is paused. The highest lag was 0.48 and 0.42 s.

## What failed

| Tried | Result |
|---|---|
| mimalloc; jemalloc, with and without huge pages; glibc with huge pages | From 1% better to 3% worse in three runs. `malloc` had 5% of the profile, so a gain was expected; huge pages cut the faults by two thirds, to no effect |
| AES-128 for AES-256 | 7 and 10 ns better, and 7 worse |
| `O_DIRECT`, with or without `O_DSYNC` | In a small program, 205 µs a sync against 234 on a reused segment, with the same three waits. The sync mark would need a write of its own |
| Writing 256 KiB of zeros ahead in a new segment | 166 µs against 236 for syncs of 30 KB (`fallocate`: 204). A running plant reuses its segments, so this would help only the first minutes, and floods. As built it also turned a torn tail into damage, which the crash test caught |

## Still missed

**Acknowledgement p99 under 10 ms** could not be shown on this disk: 18.1, 16.2 and 23.3 ms, beside fe9868f's 25.3, 16.7 and 29.0. A plant alone, at a load of
about 25, had 9.2 ms in memory and 16.7 ms on the disk. `bench/cost.py --outage 240` in memory had 12.4 ms at a load of 40 or more, so the disk is not the only cause.
The slowest write of the first 2 s, in which every series is new, takes 16 to 22 ms.

**Small requests** made 0.87, 1.17 and 0.97M samples a CPU-second, which is 1.3 to 1.6 times VictoriaMetrics. Eight writers share a round about five at a time, and its three syncs
and nine messages are two fifths of the cost. The third node could put off its sync there too, for perhaps 8%.
