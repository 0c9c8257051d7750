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

Larger blocks for slow series would save at most 0.012 here, and would cost every reader memory. They were not built.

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

## Version 2: fewer bytes

Version 1 gave a long series blocks of its own, so the fields of one line each paid for their times. Short series shared times only
if they were exactly alike, which one missing field spoils. With times stamped in nanoseconds that was two thirds of a span.

`span_bench` weighs whole sealed spans. *pmu* is the 12 measured columns of the real phasor data. The *devices* (`--devices-hz`) have eight
decimal fields, of which 5% are left out, and 100 µs of jitter. Each idea alone, switched on in a build that had none but the smaller index:

| | pmu | nrel | openstef | Generator | Devices, 1 Hz | Devices, 50 Hz |
|---|---|---|---|---|---|---|
| version 1 | 2.145 | 2.320 | 0.445 | 2.361 | 3.673 | 3.640 |
| the index: times as differences, floats' bytes reversed | 2.134 | 2.317 | 0.445 | 2.359 | 3.669 | 3.640 |
| clocks shared within a block | 2.134 | 2.317 | 0.445 | 2.355 | **1.643** | 3.640 |
| clocks and ticks borrowed from an earlier block | **2.034** | 2.317 | 0.445 | **2.276** | 3.669 | **1.601** |
| grades: a step that grows with the value | 2.134 | **1.813** | 0.445 | 2.359 | 3.669 | 3.640 |
| the damped predictor | **2.114** | 2.317 | 0.446 | 2.359 | 3.669 | 3.640 |
| a shift for each 32 residuals | **2.113** | 2.262 | 0.444 | 2.351 | 3.669 | 3.641 |

All together, as released. The times are those of a scan without positions, old and new on one core at the same time.

| | Version 1 | Version 2 | Size | Time to decode |
|---|---|---|---|---|
| pmu | 2.145 | 1.994 | -7.0% | 0.9 |
| all 23 columns of it | 3.528 | 3.380 | -4.2% | 0.9 |
| nrel | 2.320 | 1.804 | -22% | 1.15 |
| openstef, indsl, solar, telegraf | 0.445, 0.185, 0.0561, 1.251 | 0.441, 0.184, 0.0560, 1.243 | under -1% | 0.8 to 1.0 |
| generator: live, sealed | 3.204, 2.357 | 3.113, 2.253 | -2.8%, -4.4% | 0.95 to 1.15 |
| the same, `--incompressible`, sealed | 9.44 | 8.44 | -11% | 0.8 |
| devices, 1 Hz | 3.668 | 1.630 | -56% | 0.8 |
| devices, 50 Hz | 3.640 | 1.598 | -56% | 0.8 |
| the same, 30% left out | 4.141 | 2.11 | -49% | 1.1 |
| the same, 5% left out and no jitter | 1.380 | 1.280 | -7% | 0.8 to 1.1 |
| the same, 30% left out and no jitter | 1.6023 | 1.6029 | +0.04% | 1.0 |

Reading one borrowing series alone is dearer, since its lenders are decoded for it alone: 1.2 to 1.3 times with 5% left out, and 1.7 times with 30%. That
misses the aim of 1.5. Allowing two lenders rather than three left it at 1.7 and cost 7% in size.

**Why borrow.** A device's fields in one block would have ended the summaries, and made one series cost all. A clock of its own, written before the fields, needs
the union of fields that the writer has not yet seen: 12 million rows in the largest spans. So the first field lends its times, and a field that adds many
becomes the next lender. Where times are regular only the ticks are borrowed, and a read without positions touches no other block.

**Guesses that were wrong.**

- The step sizes that the real data has are not a converter's. The solar arrays' logger keeps five significant digits, so the step grows tenfold with each decade. A
  converter's even steps, where they are whole in the last decimal, version 1 already divides out. Uneven ones were not built. Neither were float32s
  printed with ten digits, which openstef seems to hold.
- Grades first made openstef 1.6% larger, probably because they bend straight lines. They are now taken only if second differences shrink.
- Fitted linear prediction gains 0.9% at order 1 or 2, and no more up to order 12. One fixed pair of weights does as well, with no fitting and no product.
- Letting the shift follow the residuals before, with nothing stored, was no better than storing it (1.914 at best, against 1.913 in the same model). Pieces of 16
  gain another 0.35%, for twice the calls.
- Cutting a block where its candidate lender ends, before knowing whether it would borrow, cost pmu 1.1%: two of its devices recorded the same events.

Prediction from sibling channels and an ANS coder were left out, having been measured at three times the cost of decoding.

**What remains.** Only neighbouring ids share. A field that is missing from its device's first lines may get a distant id, and then pays in full; the benchmark's
devices have no such field. A device whose fields straddle two blocks stores its clock twice.

## Version 2: less time

A plant encodes a sample once, checks the live span twice, seals once and checks the seal three times. Each office replica verifies the live span and the seal, and
compacts and verifies three times.

**The roofline.** The codec is bound by instructions, about 9 a nanosecond when both threads of a core are busy; only a seal's sort waits for memory. By
count, a pass that verifies needs about 80 a row: 22 to hash, 15 to split tokens and bits, 10 for Huffman's code, 10 to predict, 10 for floats and
13 for order and summary. Encoding needs about 130 with its sort. Callgrind, part of the way through this work, counted 160 for checking a seal, 330 for checking a live span (two hashes), and
510 for encoding one. So the codec is two to four times above its floor, and the excess is spread thin: no function of ours has more than a ninth of a live span's encoding.

Old and new on one core at the same time, three runs, in ns a sample. The machine was so busy that the runs differ by half; the ratios hold.

| | Encode | Check live | Verify live | Seal | Check seal | Compact | Verify |
|---|---|---|---|---|---|---|---|
| version 1 | 72, 64, 92 | 37, 33, 49 | 29, 26, 37 | 101, 90, 129 | 20, 18, 24 | 52, 60, 75 | 13, 17, 21 |
| version 2 | 58, 50, 75 | 32, 27, 41 | 24, 21, 30 | 85, 75, 116 | 16, 14, 20 | 47, 50, 56 | 12, 15, 19 |
| ratio | 0.80 | 0.84 | 0.81 | 0.86 | 0.80 | 0.83 | 0.89 |

Run one after the other, the plant's sum was 1.07, 0.80 and 0.72 of version 1's. The second level of compaction (`--rate 15000 --seals 24`) fell from 52, 59 and 61 to 27, 56 and 28.
That is a sixth less in all, and not the half that was hoped for. The changes were not timed one at a time; these are their functions' shares of a profile before and after:

| Change | Before | After |
|---|---|---|
| tokens that repeat skip zstd, which took 2 to 6 µs for a stream that came to 20 to 130 bytes; live spans also shrink by 2.6% | encoding 18.5, decoding 6.8 | 15.5, 5.0 |
| one product rules out a decimal, and the last decimal's form survives the doubles between | 14.2 | 8.4 |
| runs of sorted inputs are copied whole, and few inputs are decoded in place | compaction 8.4 | 3.9 |
| order and series in one loop, skipped where times rise; hashing in a loop of its own, also for a follower's own rows | checking a live span 9.9 | 8.5 |
| a long block that gains no row keeps its coded values | | most of the second level's gain |

Values are reused only from blocks of 4,096 rows and bytes, so the first level still joins a 50 Hz series' minutes. Reusing those too would leave nearly three times
the blocks for every later query. The reuse rests on the merger holding all of the block's rows. A merge that leaves out single rows broke that: a block that lost one row and gained
another kept its old values, and failed verification. Such merges now reuse nothing.

Tried and left:

- `-march=x86-64-v3` gave nothing, a third time, and `v4` 3 to 8%.
- Prefetching the pieces of a seal's round, and rounds of other sizes, moved the sort by a tenth at most.
- zstd compresses noise 40% faster without its search for matches, at the same size, but only through a parameter that a shared library must not be given.
- A fixed Huffman code of our own would save perhaps a tenth more. It would be a second entropy coder to keep for ever.

Both fuzzers ran for nine minutes under ASan and UBSan: 884,000 forged spans and 6,300 scripts, with no failure.

Vectors and a Huffman code of our own came later, and did pay: see [faster ingest](ingest-speed.md).
