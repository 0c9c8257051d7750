# Statements that outgrow their memory

`lag()` over 22M rows, and an ASOF join of three times 13M, were stopped at `sql.memory`. Scans arrive sorted, so operators of our own could stream
these two forms. But each further form would need another. DuckDB can put any sort, window, join or group on the disk, so it now may.

These are single runs over generated rows, on a busy machine, with the default limit of 2 GiB.

| DuckDB's share of the limit, and how it frees memory | `lag()` | ASOF |
|---|---|---|
| Three quarters, with the disk allowed | stopped | stopped |
| Half, and its own thresholds for giving memory back lowered | 1,753 MiB, 17 s | stopped |
| Half, and an allocator that gives it back after each sixteenth | 1,186 MiB, 29 s | 1,197 MiB, 29 s |

I first took the excess for memory that DuckDB does not count. It was memory that it had freed, and that its allocator kept.
The share is now five eighths, which leaves four times the excess that was measured. `tests/test_crowds.py` runs both forms at that share, on fewer rows.

A worker may open no file, and is often killed. So it gets no folder. Its files have no names, and a file system of their own reaches only those.
They leave 4 GiB free, since a plant whose disk fills drops old data.
