# The span codec

## The problem

Each sample is encoded twice at the plant, and decoded on each of its three nodes and on three office replicas,
and its sealed form crosses the link about 54 times. So both bytes and nanoseconds multiply. The two
kinds of span are opposites: a live one has 11,000 rows in runs of one to four, a sealed one nine
million in runs of up to 3,000. The aim for all three plant nodes together was under 300 ns a sample.

Sizes below are bytes a sample. Times are thread CPU time on a shared machine, and vary by half from
run to run, so variants ran side by side. The generator changed on the way; its figures compare only within a table.

## What each part earns

Each row switches one thing off, at 3b90328.

| Without | Generator | indsl | pmu | nrel | openstef | solar | telegraf |
|---|---|---|---|---|---|---|---|
| nothing | 2.366 | 0.200 | 3.539 | 2.357 | 0.828 | 0.089 | 1.387 |
| predictors other than plain delta | 2.446 | 2.367 | 6.261 | 2.330 | 1.078 | 0.105 | 1.393 |
| decimal forms | 3.183 | 0.200 | 3.539 | 6.452 | 2.183 | 0.397 | 1.416 |
| decimals through float32 | 2.366 | 0.200 | 3.539 | 2.357 | 0.828 | 0.089 | 1.387 |
| gaps and spikes | 2.359 | 0.206 | 3.546 | 2.389 | 0.839 | 0.095 | 1.430 |
| the shift of wide runs | 2.375 | 0.199 | 3.539 | 2.376 | 0.690 | 0.089 | 1.245 |

- The shift was meant to let runs of different sizes share one Huffman table, and was guessed to be worth
  two bits. It is worth under 1%, and cost 20% where zeros are common. It now applies only if under an eighth
  of a run is zero, which keeps the better figure of each column, within 0.003.
- Decimals through float32 earn nothing on these sets. They stay for controllers that round to two
  places and send a float32, for which there is only a synthetic test.
- zstd's tokens with a minimum match of 7 and a small hash table: 1.996 against 2.003 at plain level 1.

## Where VictoriaMetrics was smaller

It was on openstef (0.573 against 0.691) and solar (0.057 against 0.078). The first guess, that it finds
values that recur and that we needed a dictionary, was mostly wrong. Reading its samples back and weighing
each series alone showed three things.

- The comparison left out its index, but counted ours. With it, it takes 0.74 and 0.069 at best.
- It changes 2% of openstef's values, but none of solar's. So rounding was no excuse there.
- Half of our openstef was two series of radiation, whose nights hold noise such as 5.56e-11. No decimal fits
  both that and the day's 1,345,382, so each such row paid 8 bytes of correction, and the whole run fell back to
  raw bits. A stuck NaN or sentinel had the same fault. Of our solar, 30% was not values at all.

The changes, each on top of those above it (21fbed7):

| Change | openstef | solar |
|---|---|---|
| before | 0.691 | 0.078 |
| one heading a stream; pages of small blocks compressed; predictors judged on stretches of the whole run; recent misfits remembered | 0.675 | 0.058 |
| the choice of form knows that a repeated misfit is cheap | 0.446 | 0.058 |
| first times counted from the block's least time | 0.445 | 0.057 |

Remembering misfits earned nothing until the chooser knew of it. Judging a predictor by the start of a run had
cost two counters of running hours 5,400 bytes rather than 1,800, since their blocks began at rest.

Other files of the same two sources were first weighed after these changes, as a check: 0.672 fell to 0.450, and 0.078 to 0.059.
The generator's spans shrank by 0.5%. Solar remains a draw with VictoriaMetrics' sample files. Tried and left:

| Setting | solar | Why not |
|---|---|---|
| as chosen | 0.0561 | |
| zstd level 7, or 16, for tokens | 0.0548, 0.0532 | under 1% on the other large sets, and zstd is already a fifth of encoding |
| a minimum match of 5 | 0.0572 | larger |
| spikes for runs up to 35%, or 65%, nonzero | 0.0560, 0.0570 | no gain |

Larger blocks for slow series, or times shared between blocks, would save at most 0.012, and would cost every
reader memory or a second read. They were not built.

## Reading one series of a shared block

Some 140 slow series share a block of a minute. A block for each would cost 100 bytes for 60 rows, and
an offset for each run would have to point into a zstd frame. But a token says how many bits it has, so a run
is skipped by summing its tokens, with nothing stored. With a stop after the last wanted run, one series takes 32 to 35 µs
rather than 77 to 90. The largest part left is expanding the tokens. Ticks cannot be skipped, since each run's are guessed from
those of the run before.

## Faster loops

Old and new ran on one core at the same time, on blocks in cache, taking each block's best of five. Even so,
figures moved by a third between runs, so only what held in every run is listed.

| Change | Effect |
|---|---|
| tokens read through tables, or copied if none has bits; spikes counted, so that they are read in bulk; short runs written as four rows | decoding about a fifth cheaper |
| the row checksum in three passes, with rewrites mended afterwards | about a quarter cheaper |
| walking the ticks of a dense run, rather than looking each row up (0d4b9dc) | a long series' positions cost about half |
| `-march=x86-64-v3` | nothing, again |
| finding each float's form in a pass of its own, with one test for all places | lost in the noise; dropped |
| judging predictors on 16 rows rather than 24 | short runs 0.4% larger, and no clear gain; dropped |

`span_bench` before (b97fa0e) and after, alternately, six runs each on a busy machine, in ns a sample. The
first three columns include the sort and the merge.

| | Encode | Seal | Compact | Decode | With positions | Verify |
|---|---|---|---|---|---|---|
| before | 47 to 65 | 77 to 103 | 45 to 68 | 4.9 to 6.4 | 8.9 to 10.8 | 14 to 17 |
| after | 41 to 48 | 63 to 72 | 37 to 42 | 4.4 to 4.8 | 6.9 to 7.5 | 11 to 13 |

Encoding gained least, about a tenth. A third of a live block's time is six calls to zstd of 3 to 10 µs
each, and each earns its keep: the worst saves a third of its stream.

## Live spans: a model a run, or none

The first version (770e64a) chose a form and a predictor for every run. For runs of three that is most
of the work. f8ec70e codes the values of live spans row by row, each against the last of its form, and
sorts by scattering all columns at once rather than through a permutation.

| | Live bytes | Encode, ns | Seal, ns |
|---|---|---|---|
| a model a run | 3.106 | 132 to 146 | 88 to 125 |
| row by row | 2.724 | 48 to 55 | 69 to 97 |
| row by row, blocks of 4,096 | 2.616 | 45 to 47 | 71 to 81 |

Smaller was a surprise: the models' own description had cost more than they saved. Blocks stay at 2,048
rows, since 4,096 add 35 MB to a seal. `-O3`, with or without `-march=x86-64-v3`, did not rescue the first version.

That missed the aim: about 135 to 175 ns a node, so 400 to 520 for three. The profile was flat: zstd 15%, and then
sorting, the row checksum, ticks and each layer of the codec at 4 to 9% each. The next step had to remove a
pass, and followers now check the leader's spans rather than encode their own.

**Coding against the last form was not always exact.** A double that followed a float32 of nearly the same digits took
over its narrow form, and came back rounded; its span then failed its checksum everywhere. That takes a float32 of five
or six places whose last ten bits are zero, such as 0.93573, which is about one in 1,600 of those with five. No test had
neighbours that were alike in their digits and differed in their type; it was found by reading. 200 million such values now
pass, live and sealed. The fuzzers had only ever decoded. The `round_trip` target now scripts rows that resemble their
neighbours. With random scripts and no instrumentation it finds this fault in 4 s, and found no other in 217,000 scripts.

## Positions

Every row keeps its tick, for reads as of a mark and for corrections. Stored plainly that is 10 bits. Wall
times would predict it badly when a device's clock is off, so each tick records its *frontier*, the newest
plausible time among its own rows.

| Guide | A span sealed by a running plant | The benchmark's clockwork collectors |
|---|---|---|
| the neighbouring series | 0.142 | |
| the row before | 0.025 | 0.075 |
| time against frontiers | 0.014 | 0.104 |
| the best of these for each run | 0.009 | 0.115 |

The benchmark alone would have chosen the simplest guide, probably because its batches and ticks beat in a
fixed pattern that zstd finds. The running plant's span decided it.

## Merging

A heap over 830 inputs would pay ten comparisons a row, so it was not built. The merge takes up to a quota of
rows from every input, as far as one cut, and radix-sorts them. A fixed quota of 48 was fine for the usual
mix, but with 100 fast series each round took rows from one input and visited all: 286 ns a sample. The quota
now doubles when rounds are thin (3b90328): 53 ns.

The row checksum is a sum, so a merge can check the rows that it read against its inputs' headers at no extra
cost: every seal proves the live codec on that minute's data. A sum ignores order, so rewrites within one tick
are told apart by their seed.

## Known weak spot

A long series has its own blocks, so the fields of one line each pay for their times. With jittered 50 Hz
times that is 1.24 bytes sealed against 0.53 live.
