# Small statements stay in the node

A short query cost the office 1.3 CPU-ms with its source named, and 2.5 without, over 14 chains. Over 300 chains it cost 5.9. VictoriaMetrics answered 5 to 8 times as many on the same cores, and 23 times as many trends.
With all confirmation removed a query still cost 1 to 3 ms, so a cheaper way to keep reads from going back would not have been enough. [Two](small-queries.md) earlier [rounds](small-query-cost.md) had tuned the path through a worker until its profile was flat.

The targets were 35,000 short queries a second on six nodes and five cores, which is about 140 CPU-µs each; a trend for 0.3 ms; and 1,000 chains at most 20% dearer than 14.

## Results

**The 35,000 are missed.** The trend's target is met only in a large crowd, or without the confirmation. `bench/short_queries.py latest rows trend --seconds 3` ran on a quiet machine, with six nodes on five cores and 14 chains.
Each figure is the median of three runs, in turn with 25ec46c1. The last column is a throw-away patch, not committed, that reuses points for 0.2 s. It breaks rule 4, and shows what is left if confirming is free.

| Queries a second; CPU-µs each | Users | 25ec46c1 | 0b03f454 | Without confirming |
|---|---|---|---|---|
| `latest`, no source | 48 | 3,518; 1,445 | 6,524; 730 | 21,679; 240 |
| | 504 | 3,821; 1,334 | 18,828; 264 | 26,292; 193 |
| A minute's rows, no source | 48 | 2,973; 1,694 | 6,873; 726 | 22,293; 247 |
| | 504 | 2,962; 1,740 | 18,614; 274 | 23,990; 230 |
| The same with its source | 48 | 3,692; 1,454 | 7,840; 716 | 22,313; 249 |
| | 504 | 2,545; 2,071 | 13,301; 396 | 23,997; 236 |
| `trend`, no source | 48 | 1,247; 4,169 | 6,605; 756 | 18,036; 290 |
| | 504 | 819; 6,186 | 15,673; 320 | 20,143; 257 |

The runs of the two new programs lay within 21% of these, and those of the old one up to 53% away. With 504 users and no source, p99 fell from between 161 and 2,634 ms to between 45 and 57.

A lone query gains little, since it pays for a whole round and one more exchange. At 200 a second on a busy machine, one run of `bench/small_query.py`'s trial gave 1.93 and 1.77 CPU-ms for JSON, 2.47 and 1.61 prepared on PostgreSQL's port, and 1.99 and 1.72 for Arrow, with 22 context switches before and after.

`small_bench` times the asking node's own part, with no network, store or confirmation: 23 CPU-µs with 14 chains, and 32 with 1,000. Those 9 are 4% of a whole query. A real office of 1,000 chains was not run.

| Where the rest goes, for a minute's rows with 48 users | CPU-µs | By |
|---|---|---|
| The pins and the roll call, which a few statements share | 480 | the difference of the last two columns |
| The kernel: half for waking threads, and half for sockets and other calls | 85 | shares of a profile of `latest` and `trend` on a busy machine, here and below |
| The C library, over half of it for `malloc` and `free` | 50 |  |
| Weir's own code and its other libraries, in which no function has 1%: HTTP, the token, the access log, the visit's records and the scan | 110 |  |

The changes were not timed one by one on the quiet machine. On the busy one the load varied more than the cache, the trend's search or the access log's batching could show.

## Who reads the statement

| Option | For | Against |
|---|---|---|
| A worker compiles DuckDB's plan into a template | Names and types are DuckDB's own | The node must evaluate the literals anyway. A table's arguments are folded while binding, PostgreSQL's dialect rewrites the text first, and so the places of literals are lost. Not built |
| DuckDB in the node | One engine | Gives up the workers' limits and isolation, and its operators were a quarter of the cost. Not built |
| **The node reads a strict subset, and a worker admits each outline** | A few microseconds, no template, and the subset is written down in one place | A second reader of SQL, which must never disagree with the first |

Three things keep the two in step. The first statement of each outline goes to a worker, so every refusal of either dialect still applies, and the columns get the worker's names; their types must be those that the node would give.
A literal is taken only in a spelling that means one thing. And the node gives only answers: whatever fails or is large goes to a worker, which gives the usual error.

`tests/test_small_statements.py` draws statements, asks each both ways, and compares rows, columns, sources and notices: over HTTP with three scopes, and prepared on PostgreSQL's port in text and in binary.
Its first run found one difference, an `age` of over a day that was not split into days. A run of 10,000 statements then found none (`WEIR_SMALL_FORMS=500`).

An outline whose answers turn out large would pay for each attempt. So after each miss in a row it is skipped twice as often, up to 63 times in 64.

## Points first, then visits

A survey used to carry every waiting statement to every node, which pinned its chains and tried each statement on each. Now it has two steps, with `Barrier` between them: the round that confirms carries no statements, and a visit needs no confirmation.
That adds a round trip for a lone statement. But a statement's own work no longer grows with the chains, and the confirmation can be replaced without touching the rest.

The index needs each chain's confirmed count of series, or it could miss a new one. Today that takes a pin of every chain in each round. So the index saves the look-ups and the bytes of `sources`, and **a round still grows with the chains** until the board gives the counts.

| The index | Bytes for a series with two terms of its own | |
|---|---|---|
| **A table from 40-bit hashes to chains, in 256 shards** | 23, measured with two million series | It only grows, so a new lineage needs no removal. It was built in 1.7 CPU-s |
| A Bloom filter for each chain | about 3 | A look-up would try every chain. Slicing them by bit needs one size, and sites differ 250-fold. Not built |

A chain that is not live is told of in the notices even without a matching series, since that may be yet to arrive. Its point has its status, so that costs no visit.

A visit's budget is processor time. With the former 5 ms by the clock, a busy machine would have found every scan long, and sent it to a worker that costs ten times as much.
For the same reason a holder that fails makes its statements survey again. At first they went to workers, which is the likely cause of answers that took 3.4 s in one run on a busy machine.

## Recent rows

A minute of one series lies in up to 15 live spans, 15 bundles of 16, three of 256 and a sealed file. In each it shares a block with thousands of other rows, and a live block can only be decoded whole.

| Option | |
|---|---|
| A copy of the open seal, by series | 150 MB for each chain of 150,000 samples a second, whether anybody reads or not. Not built |
| Keep decoded blocks | 1.3 MB for a series and its neighbours, so 128 MiB hold a hundred. Not built |
| **Keep each asked series' rows of each block, and the index pages** | About 15 kB a series. A series' first reader still decodes, and later ones only the new spans |

Only visits use that cache, so no long scan floods it, and the scrub still reads the disk.

A trend without a `hold` needs 32 earlier samples, and widened its search eightfold ten times if the series had fewer. It now stops once the range holds all that the spans' headers allow: one scan for a young series.
`latest` no longer walks the spans that its remembered answer covers.

## Overload

Three things made a slow office slower. In one run, 489 restarts of workers and 3,255 connections took 63 CPU-s.

| Was | Is |
|---|---|
| Each connection made a TLS context, for 10 CPU-ms | One for each process |
| A statement whose client left, or whose trial ended, cost a new worker: 66 CPU-ms and its connections | The worker gets a signal, ends the statement, and stays. It is killed only if it works on for 60 ms, so a restart never costs more than the work that it ends |
| Every statement beyond the capacity waited 10 s for its refusal | After the first, a token may have only a second's work waiting until the queue is empty |

Refusing by the queue's length alone would have failed crowds that succeed today, such as 40 statements of 3 s on 16 workers.

## Joining it to the board

1. Implement `Barrier` (`src/query/points/barrier.h`) over the board. `pass` is the board's barrier, and gives one `Points` object for each board. Build that from the last by its changes, and do the same for `ChainPicker::Outlook`; whole, each takes time by the chains.
   Choose the node's own replica as the holder where it has one: half of all visits then need no message.
2. Replace `PointTicket` by the point's ruling, position and hash. `snapshot_at` must give that snapshot without the loop, so each replica publishes its snapshots for the last few points. They must keep their `NewestMemo`, which `Snapshot::as_of` drops, and their status.
3. Let the index's coverage go by ruling and `registered`. Today it goes by `catalog_id` and `series_count`, which after a lineage break are each replica's own, so a change of holder fetches all names again.
4. Pass the barrier once in `PooledSession`, before either path, and give the worker the points. Its pins become reads at a point, and `JoinSurveyRequest` a plain visit.
5. Delete `pin_barrier`, `is_stuck`, `SourcesRollCall`, `shared_pins`, `pinning`, `hurry.h`, `slow_sources` and the waiting half of `impatience.h`. A plant still pins, and its nodes must still understand requests 0 to 7 and 10.
6. That leaves about 240 CPU-µs and the board's own barrier, against 140. Next, scan a local chain on the connection's own thread, which needs another way to leave a hung disk; give a visit a record of its own in place of `PinRequest` and `PinReply`; and serve connections from one polling thread for each core.
