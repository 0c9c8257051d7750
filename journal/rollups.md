# Rollups

**The problem.** A year's `trend` of a 50 Hz series decoded 1.6 billion rows, in 48 to 84 s. The value of a breaker that had been quiet for a year took 16,000 reads, and failed while the cold store was down.
An answer must not depend on which replica has which summaries, since a mark promises the same answer everywhere.

## What a rollup is of

| Option | Verdict |
|---|---|
| A table of final values, kept current by following the changes | Not built. A deletion, a seam, a floor and a mark would each need a rule for what they invalidate, and a missed one is a wrong answer |
| Summaries in each file | Blocks have these already. A year is 8,219 files, and a `GROUP BY` over them took 11 s from a cold store |
| **A function of a run of files, named by their checksums** | Chosen. Nothing is ever invalidated. The reader uses a summary only where nothing else lies within its times |

Merging is the same read with another fold, so late writes inside a run are taken in at no cost in code. The property test against raw rows passed on its first run, and on 600 seeds.

## The same bits

`long double` sums depend on their grouping. Rounding each quarter hour alone would not do, since a quarter hour may lie in two rollups. So sums are exact: 128-bit bins by exponent, carried once for each bucket.
Evenly spaced values are cut into two 48-bit limbs in vectors, which is quicker than the old loop was. The price is that a mean may differ from that of 0.3.0 in its last digits.

## The undeclared hold

How long a value lasts depends on the 31 gaps before it, which may lie outside the rollup. A hash of that context in each summary costs 8 bytes of about 40. Bounds on the gaps fail at each lost frame.
We keep a track's first 31 samples as they are, and its last 32 times, and end a run at each silence. The reader counts how many samples before a summary were undisturbed.

## What it gained

`bench/aged.py --years 1 --phasor`, on a busy machine. With `--cold`, each request takes 20 ms more, and the cache is empty.

| | 0.3.0 | Raw rows | Rollups | Cold rollups |
|---|---|---|---|---|
| A year by day | 51 CPU-s | 9.6 CPU-s | 54 to 78 ms | 130 ms |
| A year by hour | 48 CPU-s | 8.7 CPU-s | 52 to 67 ms | 158 ms |
| The quiet breaker | 210 ms | 214 ms | 13 to 17 ms | 18 ms |

On 512 seals of `weir history`, the merged rollup took 0.67% of the files' size, and the hourly ones 1.3 to 1.6%. Making them took 9.5 ns a row, and merging them 3.4.

## Wrong guesses

- The first vector loops were not vectorised, since only the codec is built with `-O3`. Doing so here took a raw trend of 395M rows from 4.4 to 2.7 CPU-s. Release 0.3.0 took 11.3 to 12.4. Over half of what is left is decoding.
- The newest value must not be stamped far ahead of its write. We bounded that by the rollup's oldest file, which doubts every sample after its first day. Every answer was right, so only the test with the cold store down noticed. The index now has a bit for it.
- At first any deletion within a summary's times spoiled it, even one from before its rows were written.
- Loading the rollups in a task of its own changed the course of every seeded test. They are now loaded as the store opens.
- A track's size says little of the time to decode it: a constant series compresses to almost nothing.
