# What a paced plant spends on waking up

The aim was half of fe9868f's CPU a sample, and twice VictoriaMetrics' samples a CPU-second on small requests
(three times on large). **All three were missed.** Every figure here is from a 32-core virtual machine at a
load of 25 to 45, where equal runs differ by 10%.

## The roofline

At 150,000 samples/s, in 20 requests and 14 ticks a second, by thread under `perf`, in CPU-ns a sample over three nodes:

| Work | Now | Why it stays |
|---|---|---|
| Encoding a live span, and two checks | 270 | each follower decodes all that it copies |
| Sealing, its check, and two more | 330 | the same |
| The log's threads: 34 syncs a second on each node | 330 | a bare sync costs 110 to 190 µs of CPU here, which is 75 to 130 |
| TLS, parsing, peer messages and applying | 700 | |
| Timers, and the sender's logic | 170 | |
| Cutting and uploading 300 Mbit/s of repeats | 940 | the budget |

Half of fe9868f is about 1,100 without `perf`, so the last row leaves little for the others.

## Each change

`bench/cost.py --outage 240 --seconds 20`, the four builds side by side, three times; and requests of 200 lines on
8 connections, in million samples a CPU-second, in turn.

| Build | Plant, ns | Office, ns | Small requests |
|---|---|---|---|
| Before | 3,076 to 3,332 | 2,556 to 2,742 | 0.78 to 0.87 |
| A thread that brings work to an idle loop runs it (6987471) | 2,928 to 3,153 | 2,265 to 2,357 | 0.81 to 0.89 |
| Log segments are reused (2314840); TLS is buffered, and sent by the caller (17bd8dd) | 2,851 to 3,057 | 2,080 to 2,268 | 0.76 to 0.81 |
| Entries gather while a follower syncs, and replace heartbeats (7f73611) | 2,835 to 3,014 | 2,107 to 2,265 | 0.86 to 0.93 |

The third row's two changes were not timed apart. Proposals also gather while a commit is under way (0463dd4), which
gave 0.83 to 0.95 on other occasions, so no more than the noise.

Reading peer sockets on the loop would have saved the same wake-up as the second row, but needs TLS without
blocking, and does nothing for finished syncs. Reusing segments was expected to be the largest gain. A bare overwrite
and sync costs 111 µs against 189 for an append, but this ext4 has no journal, and in the profile still wrote the inode.

**Waiting for company lost** (014feac). Eight writers split into two groups that take turns, so the leader waited up
to 2 ms for the last round's writers. It gave 0.77 to 0.91 against 0.83 to 0.95, and slower answers in three runs
of four. Gathering up to 64 KiB instead of 256 made no difference that three runs could show.

## Against fe9868f

With the changes that the link, store and codec had by then; three runs each.

| | fe9868f | Now | Times VictoriaMetrics, then and now |
|---|---|---|---|
| Plant, `bench/cost.py --seconds 25`, ns a sample | 2,177 to 2,282 | 1,771 to 1,858 | |
| Office, the same | 1,745 to 1,842 | 1,388, 1,473 and 2,138 | |
| 200 lines a request, M samples a CPU-second | 0.70 to 0.92 | 0.82 to 1.00 | 1.0 to 1.6; 1.3 to 1.8 |
| 2,000 lines a request | 1.61 to 1.75 | 1.52 to 1.64 | 2.6 to 3.0; 2.4 to 2.8 |

Large requests are 1 to 7% dearer, and their peak rate 7 to 13% lower. The leader now decodes each file that it
merges, which is the likely cause; it was not timed alone. `bench/failover.py`, two rounds: writes resume 0.44 s after
the leader is killed (0.45 before), and 0.53 s after it is paused (0.48). The highest lag in the latter was 0.60 s against 0.44.

## What is left

Two syncs commit an entry, so the third could wait, at a price in the slowest answers. A tick could ride in the
next write's round, which would save two syncs in five, but needs files to leave at uneven times. Both were [built later](plant-rounds.md), the second without that.
