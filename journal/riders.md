# Riders: short outages on a full link

## The problem

An outage should heal within 1.3 times its bound, plus a twentieth of the longest outage's. With [a sweep and a quarter of mixes](window-code.md), one hour took 40 s on a gigabit, for a limit of 19, and three hours 73 s for 49.
At the default budget, one hour had gone from 85 to 107 s. About 62% of mixes would mend that. But then 6 GB of the longest outage reach the office in its last moment, and only 8 s are to spare.

## The options

The first three were worked out on paper. The others ran in a model of one column with 144 layers, which finds the rank by matching, from every starting point.

| Option | For | Against |
|---|---|---|
| 62% of mixes | no new mechanism | the office must solve and store 800 MB/s for each chain, and the sender's coding costs 2.8 CPU-s/GB |
| Mixes over the youngest part only, and the rest plain | the format has it | the same rush as mixes of that share, and short outages are slower than with those |
| Small generations: fresh sums of 5 to 8 layers each | the rush is spread over the last fifth | few full mixes can stand beside them, and the sender reads 3 bytes for each |
| Riders: young shards added to the sweep's old ones | they peel as they come, and cost the longest outage no bytes | each rider is a read, and a shard whose riders have not come joins the rush |

For riders, each cell is the time over its limit. The rush is the share of the longest outage that is unsolved when the last packet comes.

| Full mixes | Times in a turn, for 8 min, 1 h and 3 h | 7 min | 1 h | 3 h | Rush | A second outage, over the bound |
|---|---|---|---|---|---|---|
| 25% | no riders | 1.21 | 1.85 | 1.37 | 25% | 1.25 |
| 10% | 18, 6, 2 | 1.01 | 0.85 | 0.92 | 22% | 1.67 |
| 14% | 18, 6, 2 | 0.82 | 0.85 | 0.92 | 30% | 1.54 |
| **18%** | **18, 6, 2** | 0.86 | 0.81 | 0.88 | 37% | 1.36 |
| 18% | 18, 5, 1 | 0.74 | 0.93 | 1.27 | 31% | 1.36 |
| 25% | 18, 6, 2 | 0.81 | 0.79 | 0.88 | 50% | 1.25 |

So a second outage, whose limit is 1.5, sets the share of full mixes. In the model any layer carried riders. In the sender only the oldest five eighths do, so nothing waits for more than one step of peeling.
Lengths between the bands miss the limit in the model: 1.24 for half an hour, and 1.08 for two hours. A fourth band mended the first, for 4 more points of rush, and was left out.

## Results

Seconds in virtual time, by `bench/outage_virtual.py`: the worst of two or three seeds, at a share of 0.9.

| | 7 min | 1 h | 3 h | 8 h |
|---|---|---|---|---|
| A full gigabit, before | 7.0 | 40 | 73 | 99 |
| with riders | 5.6 | 18.8 | 46.9 | 96 |
| the limit | 6.5 | 19.3 | 48.8 | 123 |
| 100 Mbit/s, before | 39 | 180 | 508 | 1,262 |
| with riders | 38 | 181 | 455 | 1,167 |
| the limit | 66 | 198 | 502 | 1,260 |
| The default budget, before | 20 | 107 | | 481 |
| with riders | 18 | 92 | | 488 |

Seven minutes also needed the hiccup carousel to keep a turn of 5 s as it fills. With riders alone they took up to 11.9 s.

## What it costs the leader

A profile of a full gigabit under TLS, on a busy machine and with a quarter of the window, in CPU-s for each GB sent:

| AES | TCP | Copies in the upload | SHA-256 | Signatures | Full mixes | Reads | The rest | In all |
|---|---|---|---|---|---|---|---|---|
| 0.34 | 0.24 | 0.15 | 0.21 | 0.10 | 0.34 | 0.26 | 0.42 | 2.06 |

The first four come to 0.94 whatever the code is, so 1.1 is out of reach under TLS. Spans have since been listed a quarter as often, which saves most of the signatures.

The sweep reads 2.1 shards for each packet. With the full mixes, that is 2.7 bytes for each one sent, where it was 1.5. Keeping the youngest hour in memory would not help within 2 GB, since the mixes' batches then shrink.
The default budget now has 30% of full mixes in place of 65%, and so holds 340 MB of them in place of 730.

## Wrong guesses

- **The test of a slow link had an outdated limit.** It wanted a stated catch-up of over 100 s, and got 91. We took that for a gain. In truth the plan counted a packet once for each of its shards, and the default budget sent a tenth too little.
- **The oldest spans should always have the spool.** They now wait for their riders, so a small spool filled with spans that could never end.
- **Listings can go round at a steady pace.** A link that failed in step with them hid the same spans each time, and one unlisted span holds up every full mix.
- **Every 32nd layer suits any window.** In one of 20 spans, no span was complete before the last second. Such a window is now swept in runs, which costs its short outages up to a sixth.
- **A link of 2.5 times the live data needs a new code.** It needed the tenth that `link.share` kept free, which was half of its room for repeats. With 0.98, eight hours heal in 21.4.
