# Halving what a small query costs the office

This goes on from [small queries](small-queries.md). The aim was half of fe9868f's CPU for one small statement, over all
nodes and workers, and to beat VictoriaMetrics on a short series. **Both were missed**, the first narrowly.

All figures are from `bench/small_query.py`, whose programs take turns, on four cores of a machine with a load of 30 to 200.
Times there are about a quarter higher than on a quiet one, which was not to be had. Only the ratios count.

| CPU ms a statement, three runs | fe9868f | 4dd3edd | 22df4c5 | Over fe9868f |
|---|---|---|---|---|
| Rows by key | 2.37, 2.62, 2.27 | 1.57, 1.70, 1.58 | 1.36, 1.46, 1.32 | 0.58, 0.56, 0.58 |
| Rows by tag | 2.58, 3.23, 2.50 | 1.61, 2.04, 1.61 | 1.33, 1.75, 1.34 | 0.52, 0.54, 0.54 |
| Over PostgreSQL, one run: by key, by tag, 10-second means | 2.38, 2.45, 3.03 | | 1.42, 1.28, 2.19 | 0.60, 0.52, 0.72 |
| By key, of a chain whose replicas are the voters (64ed198) | 2.42, 2.98, 2.51 | | 1.13, 1.14, 1.25 | 0.47, 0.38, 0.50 |

Context switches fell from 34 to 40 to between 11 and 13, of which one or two are preemptions by other load.

An hour of one series (504 rows, the data of `bench/queries.py`) took 1.2 to 1.4 times as long as in VictoriaMetrics by key,
and 1.4 to 1.5 times by tag. Over PostgreSQL it was 1.1 to 1.3 times. 4dd3edd took 1.4 and 1.6 times, in one run.

## Where the time went

At 200 statements a second each thread runs about once in 30 ms, on cold caches. So no function stands out, and a cost is mostly
the count of wake-ups and of code touched. A profile with call stacks over all nodes gave, in µs of some 1,750:

| | At 4dd3edd | Of which avoidable |
|---|---|---|
| The worker | 570 | 150 to evaluate one literal, 60 to set up a scan and a time zone |
| The majority read | 380 | 120 to wake the loop for the pin, 35 for a timer |
| The roll call | 330 | 70 for a timer |
| HTTP, and the way to the worker and back | 320 | 50 in small reads |
| The scan | 170 | by tag, 40 more to find the series |

## Each change

A maximum by tag, with eight programs in turn. Other work landed between the fifth line and the sixth.

| After | CPU ms, three runs | Switches |
|---|---|---|
| 4dd3edd | 2.06, 1.83, 2.09 | 17 to 20 |
| One read for a header and its body (5893865) | 2.02, 1.77, 1.82 | 17 to 18 |
| No timers, and the pin on the scan's thread (519bbcb) | 1.90, 1.62, 1.75 | 12 |
| Literals stay prepared (47d1621) | 1.74, 1.67, 1.75 | 11 to 12 |
| No executor (8cab048) | 1.57, 1.46, 1.46 | 11 to 12 |
| Tags by bit, and one exchange (aeaa3fc) | 1.63, 1.39, 1.61 | 13 |
| The replicas count in the roll call (64ed198) | 1.60, 1.43, 1.59 | 13 to 14 |
| Unchanged conditions are reused (23f1f82) | 1.53, 1.44, 1.57 | 13 |

The last three lines are within the noise here, and their extra switch is not explained. The tags' gain shows only in the profile.
So does that of keeping a transaction open (22df4c5), which was 2%.

**No timers.** Both protocols ask few peers first and more after a moment. Setting that timer woke the loop, and so did its
firing. A thread is waiting for the outcome in any case, so it now waits 2 ms at a time and tells the loop when it has.
If nobody does, the next tick asks.

**The pin on the scan's thread.** A thread with a low priority must not run the loop, and cannot raise its priority again. So it
now lowers it only after 2 ms of work, and is replaced after four short answers. At first the 2 ms were by the clock,
which on a busy machine many short answers take.

**No executor.** `SerialRun` calls DuckDB's own operators in turn, for any chain of filters, projections, aggregates, sorts and limits over one
part. Expressions and buffers stay prepared for eight plans. `DISTINCT` aggregates and windows start tasks, and stay with the executor. So do volatile
functions and lambdas: a test found that `current_query()` inside a lambda fails without a running statement.
Hash tables and sorts are still built for each run, which is the likely reason why the means gain least.

**The replicas count in the roll call.** The reader and its witness both speak after the statement has begun, so their word on the directory is as
good as an answer. What that saves depends on where the chain lies, by counting:

| Replicas that are voters | Questions a statement, which were 1.5 |
|---|---|
| none, as in the benchmark | 1.33 |
| both of the two that took part | 0 |

With all three replicas on voters it took 1.38, 1.52, 1.41 ms to 1.13, 1.14, 1.25. The first version (8e05f3e) asked only after the pins.
In the benchmark it gained nothing (1.56 to 1.54 ms) and put a round trip in series, since I had assumed that the chain lay on
the voters. Now a node expects to hear the same replicas as last time, and asks the rest at once. After a wrong guess it asks late.

## What failed

- Huge pages for the heap and for the code of `weir` and DuckDB: 1.42 ms against 1.37. mimalloc: 1.49. One run each.
- A cache of index pages was again left out. It would save 3 to 5%, and must know of condemned files.

## The floor

What is left is ten wake-ups in four places, each about a quarter: the client's thread, the worker, the scan, and the peers'
answers. With the benchmark's placement a statement takes 8 or 10 messages between processes besides the client's two, and each costs
some 75 µs to send and to wake for. That alone is over a quarter of fe9868f's cost. Less would take a lease in place of the roll call, which
[is wrong on a suspended machine](office-quorum.md#the-cost-of-asking), or running plans in the node, which gives up the workers' limits.

Twice as fast as VictoriaMetrics is out of reach: `SELECT 1` alone takes half of its time for the series.

## Other kinds of query

| | Before | After |
|---|---|---|
| `stddev` of each of 40,000 series | every row went to the worker: 330 ms for 18M samples, in [an earlier run](awkward-queries.md) | 47 ms for 9.6M, as long as their means |
| 18 clients on 950,000 series, by tag | 0.5 and 1.6 s, in that run | 0.72, 0.46, 0.45 and 0.52 s |
| The same by `key LIKE` | 1.47 and 1.22 s | 0.23 and 0.24 s |

A variance travels as a count, a mean and a sum of squared deviations. No block summary has those, so the blocks are decoded.

`latest`, `values_at`, `trend` and billing took two exchanges because their scans depend on how far the source has delivered.
Replica and worker now fit the scan by one function, and the worker uses the early pages only if the two agree. This was not timed by itself.

Left:

- A function with arguments, such as `trend`, is planned anew each time: 3.1 ms for one series in three sources, against 2.2 for its means.
- A statement without `source` pins each chain by itself. Pins could share their messages for each node.
- Short scans of all series still slow down with history. The causes are late rows and longer blocks, which only the writer can mend.
