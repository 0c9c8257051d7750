# The data path of queries

Figures are from the shared VM at a load average of 20 to 60, old and new run alternately, so trust
the ratios. "The hour" is that of `bench/queries.py`: 72M samples of 40,000 series, on three cores.

## A filter on names that sent every row

`WHERE hash(key, field) % 500 = 0` was meant to pick series, and `EXPLAIN` showed it above the scan.
The scan was never offered it: DuckDB moves no condition that can throw through a projection, and the
view `samples` is one. That caught `%`, casts and regular expressions. The tests had such a condition,
but compared only its answer.

Absorbing the filter after the optimizer would have left its columns in the scan, and long `IN` lists
are joins by then. Instead a projection that only picks columns is folded into its scan before the
optimizer. The hour: 1.5 s to 33 ms on loopback, and 10.6 s to 32 ms at 1 Gbit/s.

That loses an order which users rely on: in `key LIKE 'n%' AND key[2:]::INT > 3` the cast used to run
last. So a condition that fails is tried again after the others. It still sees series that have no
rows in the time range, which it did not before.

## Rows on the wire

A check that hashes every row took minutes between machines. We suspected round trips, but pages
stream without any. Three other things mattered, here for that check over the hour:

| | Before | After |
|---|---|---|
| Bytes a row, counted on the interface | 17.4 | 4.45 |
| At 1 Gbit/s (a token bucket in a network namespace) | 10.6 s | 2.7 s |
| On loopback | 4.0 s | 1.46 s |
| The same, later: parts of equal size, and parts that start small | 1.26 s | 0.99 s |

- **Packing.** Steps between neighbours, less the least, shifted, in whole bytes. The span codec would
  give about 2.3 bytes, but encodes at tens of ns a row; shipping stored blocks would move overwrites and
  deletions into the worker.
- **Names.** DuckDB hashed and compared `key`, `field` and `type` for each row, a quarter of all time,
  unless all three were constant vectors. Chunks now end with their series, and `type` is constant.
- **Balance.** Phasors report first, so they get the lowest ids, and one thread had most of the rows.

Packing silently weakened three failover tests. Their even times and values shrank to nothing, so a scan could end
before its replica was killed; one of them then failed under load. They now use noise.

A query is still not forwarded to a node that holds its chain. That would now gain less than half at
1 Gbit/s, nothing on a faster network or for several sources, and put DuckDB's work on the replicas.
Delay was not reproduced: this kernel has no netem.

## Summaries that did not answer

Count, extremes and sum over 4.4 billion rows took a minute or two, for four reasons.

| Reason | Now |
|---|---|
| Any aggregate of `int_value` turned summaries off, for floats too | only where a block's sum may have passed 2^53 |
| Blocks of strings had no summary | they have |
| A count decoded values | times only |
| In minute files slow series share blocks, which have no summaries | still so; see below |

Over 480 minute files, half of the time was cache misses: the merge visits 480 decoded blocks in turn for
each series. Prefetching the run of the cursor after next took 2.9 to 3.1 s down to 1.5 to 2.1 s. It first
gained nothing, because g++ had removed the function: one that only prefetches has no effects.

Not built, and why:

- *A summary for each series in each file.* A late row may overwrite one in an older file, which only
  decoding tells, and the generator's analog series have one every quarter hour.
- *Running totals kept between queries.* The same rows invalidate them within the hour, and the first
  query would pay in full.
- *Reading file by file, newest first, remembering rows that may overwrite.* By the profile it would halve
  the time, as a second merge that one wrong clock sends back to the first.

## Blocks cut at quarter hours

In a compacted file a 1 Hz series had one block an hour. Cutting blocks at quarter hours, for 70 minutes
at full rate on one thread:

| | Whole | Cut (kept) |
|---|---|---|
| Bytes a row | 2.25 | 2.28 |
| Means of all series, a quarter hour by the clock | 911 ms | 159 ms |
| The same, 15 minutes that straddle an edge | 943 ms | 824 ms |
| All values in force at an instant | 858 ms | 425 ms |
| Count of everything | 225 ms | 255 ms |

Steady and sparse series are left whole: at 0.1 bytes a row, a block for each 900 rows would double them.

## Thousands of files

Beyond 768 files a waiting cursor dropped its block, and decoded it again for the next series: 42 times,
in listing the corrections of 42 series over 6,000 minute files. A parked cursor now keeps a share of its
rows, so that all together hold 4M. That took 37 and 45 s down to 7.7 and 6.9 s, and decoding only the
wanted series to 4.4 s.

Compacted files had a like flaw, which only 100 hours showed: eleven tables of ticks did not fit their budget, and
were loaded again for each series. Ten times the history took 73 times as long. Corrections are now read one stretch
of time after another and then sorted, if they take under 32 MB: 4.1 s became 0.78 s, and the 4.4 s became 2.6 s.

## Means of 1,000 series

Ids follow first appearance, so the wanted series lie among some 4,000 others in the same blocks. Skipping
unwanted runs while decoding helped less than we had hoped (21 to about 18 ms), since zstd must still
expand all their tokens, and a query that found no rows at all took 5 ms. Reusing plans removed most of that.
Then 4,000 partial rows cost DuckDB more to share among four threads than to aggregate. The parts of a small
aggregate are now all asked for at once and read by one thread: medians of 200, twice, 11.7 to 11.0 ms and 8.3 to 7.3 ms.

A cache of decoded index pages was rejected. It would serve mostly a benchmark that repeats one series, and
could let a summary answer from a file that has been condemned.
