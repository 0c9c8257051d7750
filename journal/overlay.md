# Carousels that are XORed over each other

With plain carousels, any outage over four minutes waited for the one that held the whole window. Blind outages of
7 minutes took 51 to 367 s, for data that crosses the link in a second. More plain carousels each need a share of
their own, and a dense code reads 500 bytes for each that it sends (redundancy.md).

An office that missed a quarter of an hour has everything older, and can cancel it. So the carousels are XORed into the
same packets, and each sits out now and then so that an office that lacks everything can start somewhere.
`src/link/send/nest.h` has the construction. The decoder knows nothing of it.

## How it was measured

- `link_overlay` runs the real planner and overlay against a solver that knows shards only by name. Live spans are only
  load, and the office takes no time. Each figure is the **worst** of the chains run, at random phases.
- `bench/outage_virtual.py` runs the real sender, diode, receiver and stores in virtual time, with a 64th of the bytes.
  Labels then weigh more, so it shows 28% of the link where the full size has 24%.
- `bench/outage.py` runs real processes.

All have 150,000 samples/s at 2.35 B, the default budget and 0.2% loss in bursts of 5, unless they say otherwise.

| Seconds to heal a blind outage of | 7 min | 15 min | 25 min | 1 h | 100 min | 8 h |
|---|---|---|---|---|---|---|
| Plain carousels, 24% of 1 Gbit/s | up to 540 | 540 | 540 | 540 | 540 | 540 |
| Target | 30 | 45 | 70 | 125 | 200 | 500 |
| **Overlay, 23.9%**, 280 chains | **21** | **27** | **42** | **85** | **167** | **495** |
| the same at 1% loss | 21 | 35 | 44 | 86 | 170 | 496 |
| the same in virtual time, 14 chains | 22 | 23 | 40 | 79 | 157 | 470 |
| as the plant states it | 33 | 33 | 54 | 97 | 182 | 503 |
| Target on 90% of 100 Mbit/s | 80 | 150 | 180 | 400 | 600 | 1,800 |
| **Overlay there**, 112 chains | **68** | **96** | **164** | **334** | **643, a miss** | **1,699** |
| the same at 1% loss | 69 | 97 | 164 | 337 | 643 | 1,699 |

- 40 GB (9.3 B a sample) takes 531 s on 90% of the link, where it took 1,118 s on the old default of half.
- With `link.share=0.95` and `budget.catch_up=100s`, 10 GB takes 112 s (103 s in virtual time), for 81 s at link rate. With
  `300s`, 40 GB took 486 s in one virtual run, for 321 s at link rate.

On real processes, one chain of three plant nodes ran into the default office, and every row was the same on both sides. Times are true.
To fit the disk, the sample rate and the link were both cut to the given part. Each is one run, at one phase, on a busy machine.

| Outage | Part | Rows | Current after | Link |
|---|---|---|---|---|
| 7 min, with a full window | 0.1 | 459 million | 19 s | 25% |
| 25 min, with a full window, at 53affc5 | 0.125 | 574 million | 31 s | 26% |
| 8 h | 0.3 | 1,292 million | 453 s | 24% |
| 45 min under a budget of 90 s, with the sender and a replica killed | 1 | 392 million | 61 s | 16% |

The 8-hour plant had only those 8 hours, so its turn was 6% shorter than with a full window.

## The rival

A plain carousel for old spans needs no unsolved packets and no cancelling. So the rival gave most of the same share to one,
and the rest to an overlay of only the youngest spans (commit fad1d1f, in `link_overlay`; removed in c6e85cd). It ran
with a window 10 minutes shorter than today's, which favours it by 2%. Each cell is the worst of 56 chains.

| Seconds | Overlay | 70% plain, overlay of 130 min | 85% plain, overlay of 35 min |
|---|---|---|---|
| 7 min | 21 | 62 | 163 |
| 25 min | 42 | 157 | 300 |
| 100 min | 167 | 452 | 532 |
| 8 h | 495 | 565 | 545 |
| 25 min that hold a storm, 10 min at 10x | 163 | 629 | |
| 8 h, with that storm during the catch-up | 523 | 792 | |
| 8 h, the last hour idle | 497 | 631 | |
| 25 min, after four idle hours | 89 | 242 | |
| 8 h, with 2 GB back-filled in it | 490 | 630 | |
| 8 h, with 2 GB back-filled during the catch-up | 492 | 541 | |
| 25 min, spans from 0.1x to 3x | 81 | 377 | |
| 8 h, a failover every 100 s | 498 | 571 | |
| 8 h at 5% loss | 947 | 999 | |
| 8 h, down again for a minute | 992 | 1,069 | |
| Terms a packet | 3.7 | 1.5 | 1.2 |
| Most that waits unsolved, after 8 h | 5.2 GB | 1.2 GB | 0.3 GB |

The overlay is quicker in every row, even for the 8 hours that the rival was meant to protect, since the rival's short carousel
takes its share from the long one. The price is in the last two rows. The overlay was kept.

## Choices

- **Thirds at the top, halves below.** Quarters put the steps at 125, 62 and 31 minutes, just where outages are. An hour then
  often fell to the next step: 112 s, against 85 s. Thirds put them at 160, 80, 40, 20 and 10. 100 minutes pays, with 167 s
  against 124 s, and that is the miss on the slow link.
- **Three lanes, loosely in step.** At first, lanes began each round together. The round that goes alone also has the spans that
  were sealed during the turn, so the other lanes stood idle for up to 100 s at 100 Mbit/s, and 7 minutes took 101 s. Now a lane that is
  ahead runs at half speed.
- **Inner passes are sized to allow for their growth**, at the top only. By the allowance at the top and below it, in multiples of the new
  spans' share, 25 and 100 minutes took:

  | Top, below | 0, 0 | **1.5, 0** | 3, 0 | 0, 1 | 1, 0.5 |
  |---|---|---|---|---|---|
  | 1 Gbit/s | 42, 163 | **41, 160** | 42, 163 | 49, 200 | 48, 197 |
  | 100 Mbit/s | 161, 637 | **142, 631** | 194, 645 | 186, 653 | 180, 655 |

  An allowance on every level looked right, since it wastes no packet. It was the worst.
- **Pace in packets, cap in bytes.** A packet is as long as its longest term, so a pace in bytes would slow the turn whenever sizes are
  mixed. Spans of 4 MB or more now all have shards within 6% of one size.
- **A storm gets more of the link at once.** With a pace that only followed the window, a storm during an 8-hour catch-up gave 665 s, and a
  back-fill 583 s. Three more copies of whatever is above the usual rate gave 531 s and 480 s.
- **Five parity shards, spread over 83 s.** By the loss model, with 27+4 about one fleet in four needs a second turn at 1% loss. The fifth
  shard costs 3% of every turn. A backlog keeps four, since the overlay follows it: with five it took 1.27 times its time on the link.

## A link that fails at regular intervals

A carousel that sends each shard exactly once a turn can lose the same shards in every turn. Any change of order makes some shard wait
longer than a turn, and so raises the worst catch-up. The cheapest change is a slow drift: the turn is 2% short for 16 turns, then 2% long.
That costs 10 s, and moves each shard by a third of a turn. Chains that halted, of 112, with periods from 30 to 600 s:

| The link is down | a tenth, after 4 h | a quarter, after 4 h | a tenth, after 8 h | a quarter, after 8 h |
|---|---|---|---|---|
| Plain carousels, in a separate model of them | | | 8% | 17% |
| The rival | 0 | 1.8% | 9.8% | 39% |
| Overlay, 20 min beyond the budget, drift of 8 turns | 0 | 0.9% | 9.8% | 30% |
| 30 min, 8 turns | 0 | 0.9% | 4.5% | 17% |
| **30 min, 16 turns** | **0** | **0** | **3.6%** | **18%** |

Three lanes put the oldest spans in three places of the turn, so they were hit more often than before. A third catch-up of margin
mends that, for 2% of the link. With periods within a tenth of the turn, 4 hours still always healed, in up to 4 hours more. But 58% of
chains halted after the full 8 hours, with the link down a quarter of the time.

### A last chance

Only spans near the end of the window are in danger, since the drift frees all others in time. So only they need an order without rhythm, and they can have it
outside the overlay, where no shard waits longer for it. In the 29 minutes of its stay that lie beyond the budget, each shard goes a few more times, plain,
at moments that are a hash of its name. Plain packets matter: the rhythm also starves the young spans that an old one is XORed with.

Chains that halted after 8 hours, of 112, by `link_overlay flapping 112`:

| The link is down | a tenth, every 31 to 611 s | a tenth, near the turn | a quarter, every 31 to 611 s | a quarter, near the turn | Link |
|---|---|---|---|---|---|
| No last chance | 3.6% | 18% | 18% | 58% | 23.9% |
| Two copies | 0 | 0 | 0.9% | 8.0% | 24.6% |
| **Three copies** | **0** | **0** | **0** | **0** | **24.9%** |

That agrees with the sum. Three copies at a quarter lose one shard in 64, and a stripe of 27+5 then fails once in 100,000. Such a chain is not healed quickly: it
is dragged along 8 hours behind until the drift frees the rest, which took up to 4 hours 10 minutes.

The table of catch-up times did not move: no worst case differs by a second over 112 chains, nor at 100 Mbit/s over 56. In virtual time, four runs each gave at worst 22, 40 and 464 s
for 7 minutes, 25 minutes and 8 hours.

The other ways were judged by their sums, and not built:

| Option | Why not |
|---|---|
| Shuffle each turn | Some shard then waits two turns, which doubles the worst catch-up |
| Turns of random length, down to three quarters | A seventh more of the overlay's share, three times what this costs |
| A window long enough for the drift | Four hours more, so half as much again |
| Fresh parity for the last chance | Perhaps a third less, but the sender must then make over 30 parity shards for each stripe |

The copies take only what the overlay leaves of `link.share`, so **a link that is full gets none**, and can still halt in this way: 100 Mbit/s, or 40 GB on a gigabit. At 100 Mbit/s, with the link down a quarter of the time after 8 hours, 2 to 10 of 14 chains halted, and none after 4 hours. Taking the copies
from the overlay would lengthen every turn, by 17% and 5%. A parity shard that is asked for out of turn is made and the rest of its stripe's are
dropped, or most of the parity of half an hour would wait in memory. So the sender makes a stripe's parity 15 more times in its life, on top of 64.

## Live spans

They cost 14 copies: one, five echoes and eight in the hiccup carousel. Now they cost 7.75, which **misses** the aim of 5.

- A live span leaves the hiccup carousel once its sealed span has flown, which takes 2 s and not 41. With a turn of 12 s that is 2.75 copies.
- Lag in seconds from loss alone, over 20 million files:

  | Echoes | Bursts of 5: p99.9 | p99.99 | Single losses: p99 | p99.9 |
  |---|---|---|---|---|
  | 1, 3, 7, 15, 31 | 0.65 | 2.16 | 0 | 0.07 |
  | **1, 7, 15, 31** | 0.65 | 2.23 | 0 | 0.07 |
  | 7, 15, 31 | 0.65 | 2.23 | 0.14 | 0.50 |
  | 4, 10, 28 | 0.72 | 2.02 | 0 | 0.29 |
  | 3, 8, 24 | 1.15 | 6.26 | 0 | 0.22 |

  No three echoes were as good. XORing them in pairs would save two copies, 3% of what a gigabit link carries and 6% at 100 Mbit/s. It was
  not built: every replica would have to keep and solve live packets, on the path that sets the lag.

## What it costs the sender

One plant node with 10.4 GB in the page cache and no live load, for 60 s, on a busy machine. One run each.

| | Cores | Peak MB | Mbit/s |
|---|---|---|---|
| Plain carousels (fe9868f) | 0.10 | 76 | 184 |
| Overlay, in its first turn | 0.23 | 279 | 212 |
| with kept buffers, and a CRC in place of XXH3 | 0.16 | 270 | 211 |
| the same after its first turn, when all spans are verified | 0.09 | 271 | 206 |
| 7 GB of incompressible data in turns of 90 s, in its first | 0.30 | 336 | 770 |

A span is verified once while a node leads, and each later read is checked against a CRC of that shard. Up to 128 MB of the youngest
spans' parity is kept. That pays for reading 3.7 shards for each that is sent, and no more: the sender costs about
what it did, and 200 MB more. A new leader verifies some
200 spans in its first seconds, which took 3.6 CPU s.
