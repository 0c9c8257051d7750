# The store

Figures are from `store_bench` on the shared VM, at a load average of 40 to 65 on 32 cores, so
trust the ratios more than the times.

## Why our own

The office must absorb 60 billion samples in ten minutes. At the ingest rates measured before the
design (InfluxDB 1.6 at 0.24M samples a CPU-second, VictoriaMetrics at 0.83M, ClickHouse at 2.5M),
24 cores need 172, 50 and 17 minutes for one copy of three. VictoriaMetrics also kept the first value
of a rewritten timestamp. Only a store whose files are the very thing that is shipped can catch up
by installing files. It also needs what none of them offers: a read of an exact prefix of the log.

## Decisions

**Applied means synced.** A first sketch had an applied and a synced position, with snapshots at
either. Entering a span only after its sync leaves one position, and nothing to roll back when a sync
fails. It costs one sync of lag, which the majority read would have waited for anyway.

**No manifest.** File names give ranges, and ranges nest or are disjoint, so recovery is a sort:
every merge is "publish the larger file", and removals need no order. The price is opening every file
at start-up: 112 ms for 6,000.

**Held live spans are not journalled.** They would have pinned journal segments for as long as a
halt lasts. Their sealed spans arrive within a minute and are durable at once.

**A span on its way to the disk is judged as if it were there.** Otherwise a file of a forked plant
could be published while live spans of the true one were applied, and recovery would prefer the file.

**A lineage is a folder of its own**, with a map from its series ids to the store's. The old lineage is
the same class as the new, so pulling, scrubbing and expiring needed no second version. A replica that
was ahead of the break hides the surplus by the as-of filter, and truncates nothing.

## Trade-offs measured

**Verifying a sealed span on arrival.** Installing 14 full-rate minutes, alternately:

| | MB/s, three runs | Rows/s |
|---|---|---|
| Decode every row (`e3f78b4`) | 173, 188, 160 | 76M to 89M, on two busy threads |
| Checksums only (kept) | 1,320, 229, 374 | 108M to 625M; the spread is the shared disk |

A node with seven chains would spend some 700 core-seconds decoding an 8-hour outage. The bytes are
signed, the plant checked the rows as it sealed them, and compaction decodes them again later.

**Live spans are slow to read.** With one row a series in each, one series over the last minute
decodes a block in each of 780 spans: 39 and 57 ms in two runs. Merged in memory into runs of 16 and
256 it takes 0.43 and 0.75 ms. That encodes each row twice more, so it is done only after a read, and
the first query on a node that nobody has asked for five minutes pays the full price.

**Compaction helps long reads and hurts wide ones.** Same history, with and without:

| Median, ms | Minute files | Compacted |
|---|---|---|
| 70 min, 40,000 series: one series, 15 min | 3.3 | 0.66 |
| the same: all values in force at an instant | 253 | 1,676 |
| the same: all series, 15 min | 1,380 | 2,045 |
| 100 h, 666 series: one series, 15 min | 21 | 0.16 |
| the same: one series, all of it | 635 | 9.3 |
| the same: start-up | 112 | 3.8 |

In a compacted file a slow series' block covers an hour, and an instant costs all of it. We kept
compaction, since trends are the common query and the only ones whose cost grows with history. It
saves no space (2.26 B a row either way), which we had expected it to. The 21 ms is back-fill: rows
three hours late make 180 minute files overlap every time range. Plants do not compact, and pay this.

**Newest values.** The first version returned positions and so decoded 9M rows: 169 ms for 40,000
series. Nobody used the positions. Without them a block summary's last value answers for each busy
series: 26 ms. Remembering each answer and the position that it holds through makes repeats 1 to 4 ms.

**Corrections need positions**, and decoding them loads a span's table of ticks: 13 MB for a file of
512 seals. Keeping all tables is unbounded. Dropping the surplus after every block had not finished a
month after 80 s; letting four cursors take turns took 14 s. The scan now first looks for changes
without positions and reads again only the series that have any. For series that all have some, as the
generator's do, that is slower: 57 s against 28 s on 6,000 minute files.

The figures above are those of the first version; [scans.md](scans.md) has what changed since.

## What went wrong

- Sealing had a thread for each chain, at normal priority. All plants seal in the same second, so seven
  merges at once starved each office node: lag rose from 90 ms to 6-13 s once a minute. Merges now
  share two low-priority threads, and only an overdue seal runs at normal priority.
- The bytes held were added up for each offer, which was quadratic. It showed only with a month's
  43,200 files.
- Bounding a scan's decoded blocks forgot its index pages and ticks: 598 MB over 6,000 files. Parking
  whole cursors made it 234 MB.
- Two modules each had a `Draft` and a `Ledger` in one namespace. That links, and corrupts memory.
- Held spans of a forked plant made a replica refuse its peers' spans for ever (the simulator).
- A break that arrived from a peer just after the operator's command was added twice, and the position
  fell (the simulator). The answer now says which break it is.
- Flipping a bit in each file in turn: with a damaged ledger, the journal brought expired rows back.
- Two replicas under all faults, some thousands of seeds, found three more. After a skipped gap, a
  deletion missed series that had no name yet; sealed spans now name those too. A damaged file that the
  peer had already expired was never repaired. And a peer's ledger could expire a correction in the new
  lineage while the value that it replaced was still read from the old one. Thinned files from a peer
  had the same flaw, found by asking where else expiry could come out of order.

Five planted bugs (no journal sync, no file sync, a summary despite an overlap, a stale memo after a
deletion, removing a file in use) each fail at least one test.

## Found by a later reading

The simulator has no backups and no retention that takes effect, so these were found by reading, each then shown by a test.

| What went wrong | Now |
|---|---|
| A backup kept a held file that a ruling had set aside. Recovery preferred it to the true files inside its range, so every run reported success and a restore stopped there | Held files that the store has come to without them leave the backup first. Leaving held files out altogether was rejected: once the plant has expired them, the office has the only copies |
| A backup took in another history unless two spans ended at one position | Each of its spans is looked up among the store's boundaries |
| On a replica that was ahead of a break, the second query for newest values gave the old lineage's | A span counts only up to its lineage's end |
| With the plant's clock over 26 hours slow, a correction was left out of the newest values, and what it replaced was not | That instant is read again |
| `["90d", "meter* *=3650d"]`, `["meter=3650d", "90d"]` and a space before `=` all erased the meters after 90 days, and `18m` kept 18 minutes | The space is ignored, and the others are refused |
| No rule could name tags, since an array was split again at its commas | Items keep their commas |

Still so: a rule for some series frees nothing on a disk that is quite full, since it writes the thinner file first.
