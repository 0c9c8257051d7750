# Small queries: one series over a range

## The problem

An hour of one slow series (505 rows) took three to four times as long as in VictoriaMetrics, and
the aim was half as long. Dashboards and lag probes pay the same fixed cost. Each worker also kept
all names of every chain that it touched, about 4.7 MB a chain, without a bound.

A profile of the short query was flat. Of the busy time, the worker had 37% (mostly DuckDB's parser,
binder and optimizer), connection threads 25%, the loops and the peer links' threads 16%, and the
Python client 14%. A request woke about twenty threads, one after another.

Unless a figure is from release-0.1-figures.md, it was taken on three cores of a machine with a load of
25 to 50, in turn with what it is compared to. Absolute times there moved by a factor of three from
one minute to the next, so only ratios count.

## What was done

| Cost | Change |
|---|---|
| Parse, bind, optimize | plans are reused across literals |
| Five tasks, each waking an idle DuckDB thread | a scan of one part runs with no other threads |
| A sort of rows that are in order | skipped when the scan turns out to have one series |
| Pin, then scan | one exchange; the scan starts while the majority confirms |
| All names of a chain in each worker | the replica resolves lists of keys and dbs; whole tables are bounded |
| A visit to the loop to find the replicas | the office publishes the list; a worker gets it when it changes |
| Two sender threads in each majority read | the loop writes a small message itself if the socket has room |
| Spelling, the slowest stage of a long answer | a column at a time, with a table of four digits |

Medians in ms of 200 statements with changing series and times, before the last row's change and
before the store learned to skip other series in a block:

| | Before | After | VictoriaMetrics' export |
|---|---|---|---|
| `SELECT 1` | 2.13 | 1.66 | |
| One series by key | 6.14 | 3.38 | 1.55 |
| The same with `BETWEEN` and `ORDER BY time` | 7.69 | 3.52 | 1.60 |
| One series by tag | 5.76 | 3.17 | 1.51 |
| Its newest value | 4.46 | 2.78 | |
| Its five-minute means | 8.22 | 4.75 | |

In the end, `bench/queries.py` ran on the same three cores for b97fa0e and for the result in turn.
The figures include the faster store and codec:

| ms | b97fa0e | After |
|---|---|---|
| `SELECT 1` | 1.27, 1.28, 0.75 | 0.35, 0.48 |
| 505 rows by key | 5.0, 5.1, 4.4 | 1.5, 2.3 |
| The same over PostgreSQL | 5.0, 5.3, 4.4 | 1.6, 2.4 |
| 505 rows by tag | 7.2, 8.3, 6.6 | 2.3, 3.1 |
| 180,000 rows | 32, 26, 29 | 19, 27 |
| The same over PostgreSQL | 29, 35, 33 | 24, 41 |
| Newest value of all | 22, 27, 29 | 26, 26 |
| Means of 1,000 series | 17, 23, 18 | 16, 18 |

The peers too were slower in the runs on the right, by up to half. Only the gains on short statements
stand clear of that noise.

With eight substations and no condition on `source`, one series took 5.8, 5.5 and 4.8 ms before, and
3.9, 3.4 and 3.2 after. Keeping the threads that pin side by side gave the last 0.1 to 0.2 ms of that.

A tag that no statement had asked for lately cost 1.2 ms more than one that had, in DuckDB's look-ups
in 40,000 maps. Dropping first the series without any such tag value left 0.5 ms.

## Reusing plans

DuckDB's prepared statements do not help: by its source, a parameter in a filter over a table
function forces a new bind on every run. Its plans cannot be copied either (see [SQL](sql.md)).

So the conditions that a scan applies by itself are lifted out of the bound plan before it is
optimized. What remains does not depend on their literals. For each run the bound conditions get the
new values, DuckDB evaluates them, and the scan receives them. Any other literal must be the same, or
the statement gets another plan. Whatever fails on this path is run again the ordinary way, which
also gives the ordinary error. The tests compare the two ways.

Traps, found by reading DuckDB's source:

- A whole literal takes the type of what it meets, if it fits. The key holds its size class.
- Many functions look at a constant argument while binding. Literals are free only under
  comparisons, casts and a short list of arithmetic.
- A subquery's literals can be part of a column's name, and an alias can copy one into `WHERE`.
- `localtimestamp` and `age(t)` read the clock but are marked as constant. Looking for them in the text
  missed `query('...')`, so the marks are corrected in DuckDB's catalog. Kept searches missed `now()` in a lambda.
- A sample draws its seed while it is planned.
- A condition above a join is carried to the other side, which lifting would lose.
- The connection now outlives a statement, and so would `setseed()`. It is seeded anew each time.

DuckDB cannot be told to keep one statement off its threads. A second, single-threaded instance would
have had its own memory limit and plans. Instead the threads are ended and started as needed, which
costs only when small and large statements alternate. Starting them from inside the scan is too late:
aggregates have read the thread count by then. So a plan with one scan opens it first.

## Spelling

Nanoseconds for a row of JSON with a time and a double, on one core, in three alternating runs:

| | `time_ns` | `time` |
|---|---|---|
| Row by row, two digits at a time | 29 to 30 | 40 to 41 |
| By columns, eight digits by multiplying in one register | 26 | 27 to 29 |
| By columns, a table of 10,000 groups of four digits | 17 to 18 | 20 |
| The same, with the length found by branches | 15 to 16 | 18 to 19 |

The second was committed in the belief that the calls and switches were the cost. A profile showed
no gain: its long chain of dependent multiplications was as slow as what it replaced.

## Tags and PostgreSQL's rows

Profiles showed two costs that stood out. Comparing the tags of 40,000 series was a fifth of the worker's time, so each
series now has 64 bits that rule out most values; an index by value would have cost more memory in every worker. Appending
to a string, four times a field, cost more than spelling PostgreSQL's numbers, so neighbouring numbers go in together.
Medians of three alternating runs on a quiet machine:

| | 23c7e66 | eedd41b |
|---|---|---|
| One series by a new tag, less its repeat over PostgreSQL, ms | 0.43, 0.37, 0.40 | 0.31, 0.22, 0.19 |
| The whole statement, ms | 1.94, 1.57, 1.81 | 2.34, 1.82, 1.57 |
| The same, over VictoriaMetrics' time | 2.26, 2.38, 2.38 | 2.34, 2.17, 2.09 |
| 180,000 rows over PostgreSQL, ms | 22.2, 22.7, 25.4 | 23.9, 21.8, 20.1 |
| The same, over their time as JSON | 1.13, 1.19, 1.25 | 1.10, 1.02, 0.96 |

Each step became cheaper within a run, but neither statement's time left the noise between runs. The profile of the means
was flat, with a quarter in decoding, and nothing was tried there.

## The majority read, at first unchanged

The replica still pins, then asks, and releases nothing before a fresh confirmation. It merely reads
the first page meanwhile. Asking one peer instead of two would save four wake-ups, but a peer that is
applying a span would then delay the read, and lag matters more. It was not tried.

## The floor

Twice as fast as VictoriaMetrics is out of reach for a short series. With the same client, in one
run: a request that Weir refuses at once took 0.17 to 0.20 ms, VictoriaMetrics' `/ping` 0.26 ms and
`SELECT 1` 0.40 ms, while its export took 0.5 to 0.6 ms. Half of that leaves nothing for reading data.

One typical request, from a trace of system calls that stretched it to 1.0 ms:

| | µs |
|---|---|
| The client sends, and the node passes the statement on | 105 |
| The worker finds the plan and fills in its conditions | 80 |
| The replica pins, and a peer confirms | 200 |
| The replica scans: six reads in three spans | 220 |
| The worker runs the plan | 155 |
| The node spells the rows and sends them | 90 |
| The client reads them | 155 |

A wrong guess: scanning while confirming was to hide the shorter of the two. With all nodes on three
cores the kernel ran them on one core, one after the other. It should pay where the peers are other
machines, which was not measured.

Left: driving a plain chain of operators without DuckDB's executor might save 45 µs by the profile,
and would be a second way to run a plan. `latest` takes two exchanges, since its scan depends on what
the pin reports. After a lineage break, each pin hashes all names.

## The cost to the whole office

`bench/small_query.py` adds up CPU and context switches over six nodes and their workers, less the idle
office's, at 200 statements a second. Runs one after another differed by a third on a machine with a load of 20 to
45, so the programs take turns each 1.5 s. At that pace every thread starts with cold caches: a
statement costs a worker 0.9 ms, of which no function has much.

At fe9868f the 34 switches were about 11 for the roll call, 10 for the majority read, 4 in the worker, 2 for
the workers' supervisor, and the rest in connection threads.

| Change | Alone, for 75 rows of one series |
|---|---|
| The second peer is asked only after 2 ms, or within 15 ms of a new span; a statement's only scan takes no lease; the supervisor sleeps on a timer that a short statement resets; DuckDB's defaults are parsed once (00b7432) | 2.52 to 2.28 ms, 38 to 28 switches, timed together |
| The worker polls before it reads, so taking its answer does not wake it (9817ba0) | 2.28 to 2.23 ms, which is within the noise |
| A plan that only picks columns skips DuckDB's executor (4ea41ff) | 2.63 to 2.29 ms |
| Not scanning before the confirmation | 2.23 to 2.17 ms. Not taken: it is within the noise, and the overlap should pay between machines |

The first and third reverse choices above. Holding back the second question is, to the protocol, only a slow
message, so no guarantee depends on it; a paused peer costs one read 2 ms. Skipping the executor was
judged at 45 µs from a warm profile, and is worth seven times that cold.

With the cheaper roll call and hand-offs too, three runs at 243ef7d:

| | fe9868f | Now |
|---|---|---|
| Rows by key, CPU ms | 2.87, 2.98, 3.06 | 1.93, 2.18, 1.90 |
| Its context switches | 34, 34, 38 | 17, 17, 19 |
| Its median wait, ms | 2.50, 2.84, 3.04 | 1.95, 2.22, 2.27 |
| A maximum by tag, CPU ms | 3.34, 3.24, 3.36 | 2.50, 2.45, 2.42 |

Starting the roll call on the client's own thread then took 1.82 to 1.74 ms, against 2.42 for fe9868f in that run.
The switches are halved. The CPU is not: it fell by 25 to 38%, and by a quarter for the maximum. What is left
is some ten messages with their wake-ups, 0.18 ms to evaluate the literals, and 0.13 ms to scan.

## Lifting stays

Lifting was to go unless it gained a third by itself. With only `Lifting::mark` turned off, a plan serves just the same
text. In turns, CPU ms over the whole office:

| | Without | With | Gain |
|---|---|---|---|
| Rows by key | 2.94, 3.59, 3.37 | 1.83, 2.17, 2.11 | 38, 40, 37% |
| A maximum by tag | 3.79, 4.00, 3.95 | 2.48, 2.69, 2.50 | 34, 33, 37% |

The wait fell by 31 to 48%. That was before the cheaper hand-offs, which raise its share.
