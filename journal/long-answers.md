# Long answers and long aggregates

Figures are from a quiet machine, three runs each, unless they say otherwise.

## `SELECT *` ran at a fifth of the speed of two columns

Arrow gave 3M rows/s with all columns, at 155 bytes a row. Eight of the twelve columns are the same for a whole series, and each stage handled them for each row.
The largest item in the profile was not ours: to put several threads' rows in order, DuckDB copies every chunk, and so flattens every name and every map of tags.

| Change | Gain |
|---|---|
| A batch has runs of rows that share a text | tags are spelled once a run, and 41 bytes a row leave the worker |
| A plain scan is read by one thread, while the replicas work on the next parts | DuckDB's copy goes, which was a sixth of all processor time |
| Arrow and Parquet give those columns as dictionaries | 73 bytes a row |
| A column of nulls leaves the worker without its values, through a larger socket buffer | 26 bytes a row leave the worker. Timed only on a busy machine |

The first three went in together, and gave 10.4 to 12.9M rows/s into curl (`bench/formats.py --seconds 25`). Two columns went to 29 to 36M, and four to 24 to 31M.
What is left is the node's one thread, which copies each row four times, and spends about half of its time in the kernel. Codes of 16 bits would save 14 bytes, but a reader that
unifies the dictionaries of 40,000 series could then overflow. The schema precedes the rows, so the columns are chosen by name.

JSON and CSV are spelled by up to four threads: one long series went from 18M to 36M rows/s. The first version held five shares of escaped long texts, 128 MB; those now stay on one thread.

## Percentiles and pivots used one core

`bench/analysis.py`, with the whole cluster on five cores, in ms:

| | 0.3.0 | Now |
|---|---|---|
| 99th percentile of 13M rows | 635 to 644 | 107 to 115 |
| median | 852 to 860 | 89 to 107 |
| 95th percentile by hour | 587 to 592 | 132 to 143 |
| pivot of 3 x 13M | 5,034 to 5,479 | 342 to 407 |
| deviation of 39M | 377 to 485 | 147 to 178 |

A row costs about 30 ns from its block to the aggregate, so five cores cannot pass 80 ms.

The replica guesses the cuts from up to eight indexes. Even cuts would need no request, but a back-filled series may fill any part of an open range.
Cutting every scan would have changed `first(value)` of a series, so only aggregates that ignore order allow it.

We expected the cuts alone to mend the pivot. They made it no faster: 4.5 to 14 s on a busy machine, since eight threads' hash tables of 13M groups spilled. But each group lies in one part,
so a small operator gives out a part's groups as the next begins. Its first version hung when its rows went straight to the client, where DuckDB ordered them by the scan's parts.

DuckDB's percentiles copy all threads' values into one array, and select on one thread. Ours share the threads' blocks, draw a sample, and keep only a narrow band in one pass of 1.6 ns a value.

Sharing a scan among three replicas can gain only where they are separate machines, and that was not timed.

## The change feed

With runs, and a second thread to write, a follower reads a backlog at 3.8M lines/s, from 1.8M. With 14 substations (2.1M samples/s, 0.2% of files lost) its lines came 0.24 s after the plant's
acknowledgement at p50, 1.13 s at p99 and 1.33 s at most (one run). That includes the diode, and the repair of its losses.

A step inside a compacted file decoded all of it, since the index has no positions. Adding them would take a new version of the span. Instead the first step notes each block's positions in memory.
A series of 1 Hz has one block for the whole hour, so no index could make short steps cheap. The follower therefore grows its steps to 32M rows even if they are slow; before, a slow step kept it at its shortest.
