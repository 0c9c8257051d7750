# The time left of a catch-up

The aim is 20%, once a tenth of the catch-up has passed. The error below is that of `bench/outage_costs.py`: the worst from a tenth of the way on, as a share
of the true time left, where the last fifth counts as a fifth. So in the last fifth, the end must be right to 4% of the whole.

## What came before

Release 0.1 extrapolated the plant time still missing, and showed 23 s with 317 s to go. With the overlay that measure is worse still: in an 8-hour catch-up it had fallen by 2% at
four tenths of the way, and by 24% at eight tenths.

The second estimate (4dd3edd) took the plant's promise times a fitted 0.94, and for a slow office the bytes that the link brings in that time. We recorded each replica's packets and state in real
runs, and found two faults. The 540% of slow ports was no error of rate: the estimate was within 2 s until it ran out a little early, and then fell back on extrapolating. And a short outage was shown
its promise, which has reserves and few steps: 33 s for one that takes 9.

## What is missing

| Measure | On a trace with 434 MB missing |
|---|---|
| Installed spans | a quarter, at eight tenths of the way |
| Shards solved, plus packets unsolved | passes 480 MB, since unsolved parity counts as news |
| **Each packet counts for its oldest missing shard, up to a stripe's data shards** | falls almost evenly, and reaches zero with the last packet needed |

The last needs only labels. The sizes of spans not yet named come from the named ones' bytes for each position, which gave the total to 1% within the first tenth. The neighbours' density and the median did no better.

## What the link needs

Missing bytes over their rate is no good for the link. After a 4-hour outage, half of the shards come in the first fifth of the time, and the rest wait for the outermost carousel. In the model, a catch-up nearly
always took 0.9 to 1.0 of one pass of the smallest carousel that holds the gap. So the plant now states each carousel's reach and pass, with the present waver.

We tried to refine that with the measured rate, on some 70 traces of the model. Median and worst error:

| Link's time | 8 h | 4 h | 1 h | 90 min, budget of 112 s |
|---|---|---|---|---|
| the promise times 0.94 | 0.27, 0.47 | 0.23, 0.47 | 1.52, 1.98 | 0.09, 0.30 |
| missing bytes over their rate, held within 4% of the pass | 0.19, 0.29 | 0.30, 0.34 | 0.30, 0.49 | 0.14, 0.24 |
| the same within 15% | 0.24, 0.31 | 0.70, 0.90 | 0.39, 0.40 | 0.43, 0.51 |
| the pass alone | 0.13, 0.18 | 0.15, 0.19 | 0.36, 0.71 | 0.17, 0.45 |
| **0.97 of the pass** | 0.11, 0.22 | 0.08, 0.32 | 0.20, 0.54 | 0.09, 0.29 |

The rate only adds noise. These rivals were scripts over the traces, and were never built into the product.

A pass is needed a little less than whole, because the stripes in flight at the start have parity to spare. Taking off all of that share was too much (0.2 to 0.5 for an hour), so the plan takes off half.
That half is the one fitted number. The others are the 1.15 that parity and labels cost, and a second for installing.

## What the office needs

That is the missing bytes times 1.15, over the rate at which the replica took packets in the last quarter of the time, or 3 s. The rate of *useful* bytes was worse (0.37 against 0.11), since parity comes late
in a stripe. A window of 6 s was smoother, but at a tenth of the way it still held the start, when the third copy shares the port (0.6 against 0.2). The time that a third copy is held back does not count.

## Results

On phases that nothing was tuned to, 12 of each, with the real overlay and meter in virtual time and the default budget:

| Outage | Link-limited: median | worst | within 20% | Office of 8 MB/s: median | worst | within 20% |
|---|---|---|---|---|---|---|
| 7m | 1.37 | 1.77 | 0 | 0.26 | 0.40 | 0 |
| 15m | 0.06 | 0.77 | 9 | 0.36 | 0.62 | 3 |
| 25m | 0.13 | 1.19 | 10 | 0.80 | 0.88 | 2 |
| 35m | 0.12 | 0.31 | 11 | 0.30 | 0.38 | 3 |
| 1h | 0.11 | 0.38 | 8 | 0.67 | 0.73 | 2 |
| 1h20m | 0.17 | 0.28 | 9 | 0.14 | 0.20 | 12 |
| 1h40m | 0.19 | 1.06 | 7 | 0.85 | 0.90 | 3 |
| 2h20m | 0.15 | 0.37 | 9 | 0.28 | 0.39 | 5 |
| 4h | 0.05 | 0.10 | 12 | 0.25 | 0.31 | 5 |
| 8h | 0.03 | 0.08 | 12 | 0.06 | 0.11 | 12 |

Seven minutes are shown as 13 s and take 10 in this model, which has no live spans. The worst cases of the shorter outages are lucky phases, which end up to a quarter early. Foreseeing those needs each
lane's place in its sweep, which only the plant knows. An outage within a few minutes of a carousel's reach may take the next one's pass, which is twice as long. A slow office after a short outage is a plain miss.

On real processes with `bench/fleet_local.py`, one run each, on a shared machine of 32 cores. All runs of the final estimate are here, and none was tuned to. The error is each chain's:

| Case | Machine's load | Took | Error | With 4dd3edd's estimate |
|---|---|---|---|---|
| 90 min, the link limits | 55 | 82 s | 0.09, 0.11 | |
| 4 chains, ports of 112 Mbit/s | 55 | 40 to 44 s | 0.15, 0.18, 0.20, 0.27 | 0.84 to 6.0 |
| the same, once lagging replicas were fed solved shards | 65 | 36 s, and one 50 s | 0.14, 0.16, 0.18, 1.28 | |
| the same | up to 400 | 36 s, and one 50 s | 0.14, 0.16, 0.18, 1.19 | |
| the same | 140 to 220 | 61 to 67 s | 0.96 to 1.0 | |
| 2 chains, ports of 56 Mbit/s | 140 to 220 | 80 s | 0.37, 0.39 | |
| 2 h, the link limits | 140 to 220 | 110, 125 s | 0.14, 0.28 | |

Seven minutes under the default budget (`bench/outage.py`, 3,000 samples/s) took 9 s, and 13 s were shown where it had been 32.

The 1.28 and 1.19 are the same chain, whose second replica gets half the rate until half way. No measured rate foresees that. In the overloaded run of four chains the plants even lost their quorum. All chains there showed 1 s
for their last 25 s, and we did not find what they waited for. A stall now shows the next pass even while packets are queued, which has not been run on real processes.

## With the window code

Every useful packet now helps, so the link needs the missing bytes over their rate. The office needs all that it lacks over its own rate, or the link's time plus that of what is solved last, whichever is longer.

The first version knew the office's rate only while spans were waiting. Its forecast flickered, and was withheld in nearly all of a slow office's catch-up.
The rate is now all stored bytes over all the time in which any span waited. `time_left_test.cc` runs the real sender and gateway at a 128th of the bytes, under the default budget:

| Outage | The office's rate, over the link's | Took, s | The end foreseen at a tenth, and half way |
|---|---|---|---|
| 8 h | 40 | 533 | 507, 509 |
| 8 h | 1.2 | 660 | 790, 729 |
| 8 h | 0.7 | 864 | 966, 862 |
| 8 h | 0.3 | 1,782 | 1,759, 1,781 |
| 4 h 40 min | 40 | 350 | 306, 318 |
| 2 h | 40 | 209 | 155 to 167 for much of the way |
| 1 h 20 min | 40 | 120 | 119, 105 |

An office that is just faster than the link is off by 22% at first. A shorter outage ends when its unluckiest column does, which the sum of the missing bytes does not show.
The solver could report that column's need instead; we have not tried it.

The real stream showed what a made-up one had hidden. A gateway that is new to a chain counts the whole window as missing, and showed 541 s for a catch-up of 131.
No time is now shown while the missing bytes fall faster than packets come.

## The last rush, and new data

On real processes, eight hours were then off by 43% for one chain and by 30% for 14. On a link of three times the live data, the time was under a third of the true one. We changed four things at once (a01ff65f), each with its own unit test:

- A span that comes alone waits for syncs and round trips, which overlap in the last rush. So 80 ms are taken off each time that the queue runs empty.
- Solving what is unfinished takes 0.7 ns a byte after the last packet. Like the 80 ms, that is fitted to our machines.
- The link's pace is less the spans that the plant seals meanwhile.
- No time is shown until a span has been stored, since a thin WAN may be the slower leg by far.

| Quiet machine, one run each | Took, s | The ends that were shown, s | Error |
|---|---|---|---|
| 14 chains, with the times for solving and storing added | 88 to 91 | 88 to 90 | 16% |
| The same, with a gateway lost | 89 to 101 | | 17% |
| One chain on a full gigabit, with those times added | 86.8 | 86 to 92 | 23% |
| **The same with the longer of the two**, since they overlap | 89.3 | 86 to 93 | 25% |
| That through a gateway | 90.7 | 88 to 92 | 26% |

We had expected the overlap to bring one chain within 20%, and were wrong. The forecast wanders by 7 s and equal runs differ by 2.5, where the aim leaves 3.5 s either way. Fourteen chains were not run again with the overlap.
At a tenth of the bytes the rush is short, and the error is 6%. On a link of 2.5 times the live data, it was 11% and 16% in two runs.

Two faults remain, and the builds before and after this change have them alike:

| At a 25th of the scale | Took, s | The end shown before | and after |
|---|---|---|---|
| A resend of 8 hours | 83 | 145 to 158 | 125 to 156 |
| A backlog of 8 hours, after a diode that took no files | 84 | 91 to 92 | 90 to 92 |

A resend goes in blocks, each a stream of its own. The solver counts only what it lacks of streams that it has heard of: half way through one in virtual time, 6 MB where 42 were to come.
In another real resend the end was shown at 47 s, and came at 75. The plant time that is missing fell evenly in both, and would be the better measure there. We have not built that.
A backlog's time still has the factor of 1.15 for parity and labels, which is too much for the window code.

## Shown only where it is true

The missing bytes over their pace is right only if that pace lasts. After a shorter outage it does not: the riders run out of news, and the mixes bring the rest more slowly. The worst errors of three seeds, on the default budget:

| Outage | 3 h | 4 h | 5 h | 6 h | 7 h | 8 h |
|---|---|---|---|---|---|---|
| Error | 0.29 | 0.27 | 0.15 | 0.11 | 0.18 | 0.06 |

No better estimate would do for an hour: its end moves by a layer with the sweep's phase, which is more than the 4% that the aim leaves. So the link's time is now shown only from three fifths of `budget.outage` on, or from a quarter on a small link, whose repeats are nearly all mixes.
Nor is it shown once the mixes are enough in all. A new gateway that had missed one listing then showed a second for the 78 that were left.

Behind a WAN, the spans that the plant seals meanwhile join the queue. Their rate now comes off the WAN's pace. On a WAN of three times the live data, the end that is shown is then within a fifth all the way, where it had been over a fifth short.
