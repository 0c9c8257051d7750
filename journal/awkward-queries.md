# Queries over awkward data

Four ordinary kinds of data broke queries at fe9868f, and two ordinary statements read far too much.
The figures are from `bench/awkward_queries.py` and `bench/query_kinds.py`, with a whole cluster on
four to six cores of a machine whose load was 15 to 45. Trust the ratios more than the times.

| | fe9868f | Now, two runs |
|---|---|---|
| 18 clients, `latest` of one bay in 950,000 series | 11.6 s; a replica grew by 2,473 MB | 0.53 and 1.63 s; 123 and 125 MB |
| The same by `key LIKE`, which needs all names | 2.4 s; 2,401 MB | 1.2 and 2.4 s; 19 and 25 MB more |
| `count(*)` after 1,000 deletes over 40,000 series | 5.4 to 7.2 s | 0.05 to 0.08 s |
| `count(*)` of those 40M rows of `deletions` | 6.9 s | 1.3 and 1.6 s |
| `corrections` after 17M rewrites of one timestamp | an error after 61 s | 5.3 and 6.1 s |
| A scan of `corrections` without rows, on a starved core | no answer in 80 s | 25 s (one run) |

The slower of the two runs had the load of 45. Its first row includes starting 16 workers.

The case that showed the silent scan was later run at its full size, once, with a whole cluster on six cores of a machine whose load was about 40.
`weir generate --rate 150000 --duration 800s` wrote the same past period three times, 120M samples each:

| After | `count(*)` of `corrections` | Took | The office's CPU |
|---|---|---|---|
| one load, which corrects 6,375 of its own samples | 6,375 | 0.9 s | 3 s |
| the same load again, which takes each of those back and forth | 19,125 | 2.2 s | 10 s |
| a load with other values | 96,528,725 | 11.7 s | 55 s |

The first two counts follow from the load; the third was not checked against another. No office node passed 547 MB. When a client left the last
query after a second, the office was idle a second later.

## Very many series

A worker kept all names of a source, up to a limit that 950,000 passed. So each statement fetched
them again, and the replica held three copies of the message. Two things changed (e9983ca).

Names travel in pieces of 256 KiB. That alone gives the second row, and no size of catalog now
meets the limit of a frame. The other messages were read for such limits: each is bounded, or gives an error.

The replica also finds series by tag and measurement, with 64 bits of Bloom filter for each series.
Lists by tag value would answer in microseconds, but by our estimate take 50 MB instead of 8, and were not built.
About half of the 123 MB that remain are the store's memory of each series' newest sample, which all clients share.

## Memory of all scans together

Each scan had a bound of about 300 MB, and a node may run hundreds. A limit on how many run at once
can deadlock: a statement gives its rows in order, so a scan that holds a place may wait for one that has none.
Instead all cursors count what they hold. Past 768 MiB each keeps only its share of a decoded block, as
cursors beyond 512 files already did (498d857). A unit test shows the shrinking and the same rows. No real
node has been driven to that bound, so what it costs in time is not known.

## Deletes

For each block, the scan searched each deletion's list for each series. Deletions nearly always repeat a
set of series, so those of one set now become one timeline, and a series points to its timelines.
Finding the equal sets compares their bytes for each scan. Keeping the index with the snapshot would save
that, but the whole statement takes 60 ms as it is. Left: a thousand deletes that each name a different
large set are still indexed series by series, and the store keeps every deletion's list.

## Scans without rows, and rows without end

A scan showed that it was alive between batches of rows, so one that found none fell silent, and
did not see its client leave. Returning empty batches would have mended `corrections` only. The reader of a span
now reports for each block, which covers every kind of scan.

Rows of one series and time had to share a page, so that a scan could resume elsewhere after the
last such pair. The worker now also counts the rows that it had at that pair, and a page ends anywhere.

## The worst gap among the kinds of query

Fourteen kinds were timed for one series, one bay and 40,000 series, on 18M fresh samples. HTTP and
PostgreSQL were close for all. Two kinds sent the whole history to the worker
to give a few rows, and so grow with the years. The replicas now sift them (074d0f1). In ms over HTTP, one run each:

| | fe9868f | Now |
|---|---|---|
| `ORDER BY time DESC LIMIT 10`: one series, a bay, all | 18, 47, 384 | 12, 12, 27 |
| `count(*)` where `value > x` | 4.3, 57, 464 | 3.0, 11, 33 |
| Plain `count(*)`, which shows the drift between the runs and other changes | 4.2, 15, 75 | 2.2, 6, 20 |

A sieve may pass too much, and the worker's own operators stay. So it need not know SQL's rules for NaN
or ties, and two replicas need not agree on it. For the latest samples it counts back in growing windows.
The files' own times would be simpler, but one device with a wrong clock spoils them. The first window was
a second, which cost a slow series several scans; it is now ten minutes for one series, and was not timed again.

Left then: `stddev` and other aggregates without partial results sent every row (330 ms for all), and
`latest` took two exchanges. [Both were mended later](small-query-cost.md#other-kinds-of-query), though not `median` and its kin.
