# One code for the window: a sweep and fresh mixes

## The problem

Eight blind hours are 77 s on a gigabit, and [the overlay](overlay.md) took 97 to 102 s. Parity cost a sixth of the link even when nothing was lost. What one turn missed waited for the next, so 5% loss doubled the time, and a link that
failed in rhythm took up to 30 times its bound. Small links needed a ladder, old spans a last chance, and backlogs a carousel with other parity. Under 3.3 times the live data, nothing healed.

## The two rivals

- **Rateless.** Fold the window into layers, and send only fresh random sums of its columns. Every packet helps every outage. [An early trial](redundancy.md) had rejected this, with 500 shards in a sum and one sum for each read.
- **Plain and in order**, with wide stripes across spans and about 6% of fresh parity.

They turned out to be one code. Fresh parity over a stripe as wide as the window *is* a rateless sum. And a plain pass that goes a whole layer at a time takes one unknown from every column, so it and the sums never bring the same thing.
What is left to choose is the share of sums, which are called mixes. So both rivals are settings of `WindowFeed`, and `link_code` measures them on real spans and a real disk:

    weir history h --source s01 --length 100m --rate 40000 --incompressible
    link_code h/store/era-0 . 1 0.002 1 0.65 0.25 0.06

That is 2 GB in 240 layers, which is the dearest folding. One run each, on a busy machine, with a sweep of every 16th layer.

| Share of mixes | 1, rateless | 0.65 | 0.25 | 0.06, plain |
|---|---|---|---|---|
| Bytes sent over the bound: all of the window lost | 1.004 | 1.002 | 1.000 | 1.000 |
| three eighths lost | 1.02 | 1.34 | 1.94 | 2.47 |
| one eighth lost | 1.01 | 1.50 | 3.19 | 5.80 |
| Of the whole window, finished in the last 2% of the time | 100% | 78% | 42% | 22% |
| Sender, CPU-s for each GB sent, without the outbox | 3.7 | 2.8 | 1.1 | 0.7 |
| Solver, CPU-s for each GB lost | 4.2 | 3.2 | 1.9 | 1.0 |

Spans that lie across two layers finish late too, and here a span is longer than a layer. At the true size it is a third of one.

So the rateless code is at the bound on the link, and loses behind it. Solving 10 GB and giving them to two replicas takes 20 s or more, and on a full gigabit only 7 s are to spare. On 100 Mbit/s the same 20 s do not count.
**The share therefore follows the link:** a quarter where it carries 400 copies of the data, and nine tenths at 30. It goes by copies and not by bytes a second, so that a trial at a smaller scale behaves like the real thing.

The price is that on a full gigabit, an outage of one or three hours takes two to three times its bound. The longest outage was put first. [Riders](riders.md) have since removed that price.

## Results

On real processes, with a quiet machine of 32 cores, all folders in memory, `link.share=0.98` and every row compared. Each is one run of `bench/outage.py --fastest`.

| 8 blind hours of one chain | Bound | Current after | The overlay |
|---|---|---|---|
| 9.55 GB on a gigabit, into six nodes | 78.6 s | 89.1 s | 97 to 102 s, into one node, with a share of 0.95 |
| A 25th of that, at 5% loss, and down for a quarter of every 17 s | 112 s | 123 s | 329 s |

In the first, the leader held 1.8 GB, read 1.54 bytes for each that it sent, and used 5.8 CPU-s for each GB. A run of 2 hours on another machine had used 2.6, and we have not traced the difference.

## What was thought through, and not built

| Idea | Why not |
|---|---|
| Add young shards to each plain packet, so that the sweep helps short outages too | The young part must then be solved before any of the sweep is of use. By the sums, the office needs the same rate at the end as with more mixes |
| Keep the overlay without parity, and add mixes | With a quarter of mixes, pairs that are unsolved at the end bring the rush to 43%. Plain mixes of 43% do as well for an hour |
| Sweep span by span, in a scattered order | Each column then loses a binomial number of unknowns, and the worst costs a tenth |
| Store mixes on the plant's disk | It would cut reads to one for each byte, for 15 GB of writes an hour, and a new leader still needs the other way |
| Number whole shards, and pad each span | A tiny span would cost a whole shard, and a change of shard size would void all waiting mixes. Offsets in bytes, with sizes that are powers of two, let any two foldings be solved together |
| Let the receiver seal by itself, and save the first flight | It needs the same codec and all series names at the gateway, for ever |

## The sums themselves

Debian's ISA-L 2.30 has no GFNI loop. GB/s of products on one core, eight cold sources of 256 KiB at a time:

| Sums at a time | 1 | 6 | 20 | 45 |
|---|---|---|---|---|
| ISA-L | 11 | 28 | 39 | 43 |
| Our GFNI loop | 23 | 67 | 102 | 88 |
| The same with three sums for each load | 17 | 62 | 91 | 80 |

We guessed that loads were the limit, and the third row shows that they are not. The simple loop stays, and ISA-L serves other processors.

A batch of mixes costs memory, and saves reads: their product is the window times half the mixes' rate. With one read of the window in 100 s, the default budget holds 0.7 GB and reads 120 MB/s. The overlay held 0.2 GB and read about as much.

## Wrong guesses

- **A new leader needs no cursor.** It needs none for the mixes, but one for the listing of spans. With a failover every 17 s on a small link, each leader listed the same six spans, and an outage took 1,037 s in place of 500.
  We first blamed packets that were cut but never sent. That fault was real too, and the note now stops before them.
- **Live repeats can keep their share.** Four echoes and the hiccup carousel are a quarter of 100 Mbit/s, which alone breaks 1.3 times the bound. On a short link they now get a seventh.
- **The pacer keeps the plan honest.** When the plan left some of the allowance unused, the allowance grew threefold, and the next plan filled it with echoes: a lag of 1.4 s. Their rate now grows by half at most with each plan.
- **At a full spool, the newest spans should give way first.** Mixes that can never be enough then held three quarters of the room. They go first.
