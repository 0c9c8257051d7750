# Windows over each series as a stream

## The problem

`lag` over 8.6 million rows took 2.3 s, which was 25 times as long as a percentile of the same rows, and 42 times as long as the fastest peer. DuckDB held all rows and sorted them
by the text of `key` and by time, although the scan gives them in just that order.

The hard part is that `PARTITION BY key` need not be one series. Two sources, databases or fields may share a key, and only the selected series tell. A plan is also kept and run again with other literals.

## Options

| Option | Verdict |
|---|---|
| Compute the window at the replicas | Not built. The filter and the aggregate above the window run in the worker, so every row travels anyway, and would carry one more cell. The argument could only be a plain column. A plant's nodes of two releases would need a new kind of scan |
| Stream only if the partitions name source, database, key and field | Nobody writes that |
| Merge a partition's series by time in the scan | Needs all of them open at once, or held in memory with no way to spill |
| A union of two scans: lone series stream, and the others are sorted | Handles mixed cases and joins. But a plan with two scans is neither kept nor lifted, so short statements would pay for planning each time |
| **Keep DuckDB's window in the plan, and swap in a stream once the series are known** | Chosen. A sort by time and `GROUP BY time` are already swapped at that point |

## The design

After the scan has selected its series, `WindowStreams` hashes the partition keys of each. If all hashes differ, each partition is one series, and `SeriesWindow` takes the window's place for this run.
The same hash then shows where a series ends. Equal hashes only cost the sort, so a collision cannot change an answer.

- Rows go on in the chunk in which they came. Only the last few of a chunk are copied, and only if a call looks ahead.
- A frame uses DuckDB's own aggregates. Each row gets a state, and one call of `combine` passes a running sum along a whole chunk.
- A moving frame is the end of one block of its length and the start of the next (van Herk, Gil and Werman). So its cost does not grow with its length, and nothing is subtracted, which would let rounding errors pile up.
- `ORDER BY time` has ties within a microsecond, and the default frame takes those in. They wait for the next chunk.
- A long scan of few series gets a thread for each series.

DuckDB's filter holds small chunks back and lets larger ones pass them. That would reorder a series, so it is switched off in these plans.

## Results

Eight series of 1,075,000 rows, and 10,000 of 200, on six nodes of one machine whose load was 60 to 80 on 32 cores. Each cell has the least and most of three runs. `bench/windows.py` runs these cases.

| Statement | 0.4.1, ms | CPU-ms | Stream, ms | CPU-ms |
|---|---|---|---|---|
| `lag` | 1,860 to 2,361 | 2,143 | 126 to 151 | 353 |
| `lead` | 2,132 to 3,589 | 2,897 | 128 to 135 | 360 |
| Running sum | 5,685 to 6,138 | 6,077 | 187 to 210 | 483 |
| Mean of 50 rows | 3,967 to 4,329 | 4,287 | 224 to 274 | 567 |
| `stddev` of 1,000 rows | 8,505 to 18,404 | 8,473 | 341 to 399 | 1,070 |
| `lag` in 10,000 series | 247 to 326 | 543 | 53 to 58 | 127 |
| A percentile of the long series, for scale | 122 to 173 | 390 | 138 to 186 | 333 |

`lag` now costs what reading the rows costs. The stream itself saves five sixths of the CPU time, and the threads turn 353 CPU-ms into 126 ms.
`lag` over one series of 200 rows took 1.6 ms at best before, and 1.8 ms after, which is within this machine's noise.

A wrong guess: the first random comparison with a plain DuckDB failed, and the stream was suspected. The plain one lacked Weir's repair for days that have two midnights. The test now gives it that repair.

## What still sorts

In the order in which I would take them on:

1. A window in a plan with a join or a union. Only a plan with one scan opens it before DuckDB builds its pipelines.
2. A frame of `RANGE INTERVAL ... PRECEDING`. Its rows have no bound, so they must count against `sql.memory`.
3. Falling time, `first_value`, `last_value`, `IGNORE NULLS`, and windows over `trend`.
4. A reach of more than 2,048 rows, and partitions of several series.
