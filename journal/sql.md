# SQL: DuckDB in workers, scans at the replicas

## The problem

A query must see one prefix of each source, survive the loss of a replica, never starve replication,
and be cheap enough that lag can be measured through it. DuckDB's own limits are not hard, so it
runs in processes that can be killed. That puts two sockets between the data and the client.

## Filters: evaluate them, do not translate them

DuckDB's table filters cover comparisons of one column. Engineers write `tags['bay'] IN (...)` and
`key LIKE ...`. Rather than invent a filter language for the replicas, each worker caches a source's
names as DuckDB vectors, lets DuckDB evaluate any condition that touches only those, and asks for
ids. A pin carries only the names that the worker lacks. The price is a copy of the names in each
worker, and a slower first query: 115 ms against 38 ms for the newest values of 40,000 series.

Evaluating three conditions over 40,000 names was 15% of the worker's time in "means of 1,000
series", so the last 16 searches are kept and extended as series arrive. The gain did not show above
the noise of a busy machine. Lists of keys or dbs are resolved at the replica instead
([small queries](small-queries.md)).

Joins hand their keys only to scans that declare table filters, and a scan that declares them must
apply every static filter too. So the flag is set after DuckDB's passes, and its join pass runs then.
By its source, that pass goes through `LIMIT`; scans below one stay closed to it.

## Aggregates: change the leaves, not the plan

A replica sends one row for each series and grain of time, stamped with its first sample's time.
The `GROUP BY` expressions stay as they are and run on that stamp, so time zones remain ICU's
business; the rewrite only has to prove that a group never splits a grain (`grain.cc`). Outside UTC
the grain is 15 minutes, and before 2012 it is a single sample, because older zone rules are not on
quarter hours. `sum`, `min` and `max` get another input column; only `count` and `avg` need new
functions. A count over 72M samples took 0.11 to 0.33 s on four busy cores.

Not done: merging across series at the replica. It would shrink `SELECT count(*)` from a row a
series to one row, but rows would lose the order that resuming depends on.

## Losing a replica: resume, do not restart

Restarting is impossible once rows have gone to the client. Every kind of scan gives rows in order
of (series, time), whatever the replica's files look like, and any replica can read as of a
position. So the worker pins another, asks again from the current series and drops the repeats. One
piece of code does this for samples, aggregates, trends and energy.

A paused node closes no socket, so silence for a second means failure. At first the scanning thread
sent the pulses, and one long step in the store would have looked like a pause; a second thread sends
them now, and stops after 20 s without progress.

## Energy

The first idea was NULL for every interval without readings at both edges. Then `sum(energy)` skips
the gaps and is a silently short invoice. Now each rise is booked once, where it is seen, and flagged.

The first version read an hour beyond the period to judge zeros. A property test (cut a period
anywhere; the halves must add up) failed on its first seed: a stray zero followed by a longer silence
was a reset in one half and stray in the other. It now searches past any run of zeros, for the
affected series only. A zero at a roll-over cannot be told from a stray one, and is flagged.

A stricter property, that an interval is the same in every period that holds it, failed too. Serial numbers and
qualities were read only from the period's start, while the reading before it may be much older. So an exchange just before
a month was billed as consumption, and `trend` held a value that had been bad when it was taken. A sibling field is now read as
far as its series' neighbours. The same test showed `energy_max` forgetting a silence that began before the period.

A tolerance over one step let two periods book the same reading, so it is at most half a step.

## Speed

Measured while other work kept the machine's load near 50, so only large differences count.

| Export of 11.6M rows (key, time, value) | |
|---|---|
| typed batches, to curl | 0.79 s |
| JSON, to curl | 1.76 s |
| JSON to Python, with `std::string` appends and `fmt::format_int` | 2.60, 2.61 s |
| the same with a raw buffer and eight digits at a time | 2.54, 2.09 s |

Text formatting in the node is the slowest stage (55% of samples), then copying in the worker (29%).
A small query has a flat profile: 36% of the worker's time is DuckDB's binding and planning, and the
rest of the delay is about twenty thread wake-ups across the worker, the replica and its majority
read. [Small queries](small-queries.md) tells what came of that.

At a load near 50, an earlier build exported CSV at 5.8M rows/s and gave a month's quarter hours as
JSON in 1.0 s; at 130 the figures are those in release-0.1-figures.md. No run had a quiet machine.

Parquet went through a table: all rows in, then `COPY`. Now `COPY` reads from a table function that is handed a row
group at a time, on three threads, while more arrive. For 10M rows, alternately: 2.9 to 4.6M rows/s and 700 to 810 MB
before, 4.5 to 8.7M and 340 to 390 MB after, which is about the pace of CSV.

## Bugs and wrong guesses

- DuckDB's constructor does not copy optimizer extensions from its config. Push-down and the
  allow-list of table functions were both silently off; `FROM enable_logging()` succeeding showed it.
  The tests now check `EXPLAIN` as well as the answers.
- DuckDB copies a plan by binding table functions again, which would drop absorbed filters. Weir's
  scans refuse to be serialized, and a shared CTE is then materialized.
- A mark without the series count let a meter registered later appear on an old invoice.
- A mark cut at a comma passed for one from before the other sources were enrolled. It has check digits now.
- A query that stopped early dropped its connection and could not release its lease. Frequent `LIMIT`
  queries would have filled the lease table.
- DuckDB spins while another thread has the task. Here that task mostly waits for a replica, so the
  worker polls with a back-off.
- A killed worker could not release its leases either, and a paused node cannot kill its workers, so their scans waited for ever. Leases
  now end with the worker's last connection, and answers with their lease. A write timeout was rejected: it can leave half a frame
  before the next. Renewing short leases would have cost a slow or paused worker its snapshot.
