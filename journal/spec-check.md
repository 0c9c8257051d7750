# Reading the code against what it relies on

The code was read against POSIX, InfluxDB and Telegraf, DuckDB 1.4.4, PostgreSQL's protocol, ISA-L,
libcurl and OpenSSL. Where a reference could be run, both got the same inputs. Unless a row says
otherwise, each fix has a test.

## Faults found

| Where | Fault | Fix |
|---|---|---|
| Retention | After a fork, the new era sends again what both histories share, back to the plant's oldest seal. `age_of` added that time a second time. With a retention of 10 s and 20 s of shared history, a row written 0 s before the fork was dropped at once | Log time that an earlier era of the lineage has counted is not counted again |
| Plant checkpoint | A node killed between the rename and the folder's sync read the new checkpoint at its next start, and trimmed its log to it. A power cut then brought back the old one, and the entries between the two (a revoked token, say) were gone from that node | The folder is synced before the checkpoint is read |
| `make_folder` | An existing folder counted as durable, though its maker may have died before the sync | It syncs the parent again. No test: the simulated disk never loses a folder. The outbox's check, every 2 s, now avoids the call |
| `weir query --output` | The file was renamed without a sync, so a power cut could leave a short file under the final name | Synced first. No test |
| Telegraf | Its `influxdb` output drops the batch on any 4xx. An emptied or restarted node answered 401 to a token that it had yet to replay | 503, until the node has applied what its boot gate heard of |
| InfluxDB | `rp` was ignored, so a write to one retention policy replaced the same series and time in another, and both got 204 | `db/rp` is the db, as in InfluxDB 1.8's buckets. `autogen` and an empty policy are the plain db |
| InfluxDB | `\"` in a field's name, which the Go client writes, kept its backslash | Unescaped |
| DuckDB | It drops every zero from an offset, so `time_zone=UTC+10` silently meant UTC+1 | Offsets are refused |
| Push-down | `floor(epoch(time) / n)` differed from DuckDB's own for a bucket's last microsecond, centuries from 1970, where a double cannot hold it | Such samples are not merged at the replicas |
| PostgreSQL | The array `{a, b}` gave `" b"`, `null` gave a string, and `{{a},{b}}` gave `"{a}"`, so `= ANY($1)` silently missed rows. A `bytea` in the escape format was taken literally | Parsed by PostgreSQL's rules, or refused |
| HTTP | A 1.0 client that asked for keep-alive was not told so, and would wait for a close | The connection closes |
| libcurl | `CURLOPT_CAINFO` adds to the built-in `CAPATH`, so an FTPS outbox also trusted the system's authorities | `CAPATH` is cleared, as for HTTPS. No test |
| `weir replace` | Found by a failing test run: a node that had just started had heard no peer yet, and so let a running one be replaced | Refused until the peer has been silent for 3 s |

## What held

- The record log, the Raft state, the store's journal, files and ledger, and backups: each syncs what
  it finds at start, and the log rewrites a tail whose sync may have failed. This was read, not run.
- 66 awkward lines went to InfluxDB 1.6 and to Weir. Six differed. One is fixed above, and one
  (a field whose name ends in `\\`) InfluxDB refuses and Weir keeps. The other four are listed in
  docs/use/writing.md: `time` as a name, and `\=` or `\"` in a measurement. InfluxDB's queries unescape
  those two, but its reference lists neither.
- About 80 statements (collations, outer, as-of and recursive joins, lambdas, repeated searches) and
  27 groupings in three time zones gave the same rows pushed down as over a copy, on samples within a
  microsecond of bucket edges, before 1970, with -0, mixed types, rewrites and deletions. NaN cannot
  be written. Values were chosen so that sums are exact: a sum of other floats depends on the order of
  its terms, in DuckDB too.
- Table functions that reach files or change the database are refused.
- ISA-L (Cauchy matrices of at most 128 rows, gzip members) and OpenSSL were only read.

A wrong guess: ICU takes zones such as `GMT+00:07`, which would break the quarter-hour grain. DuckDB's
build of it refuses them.

## Known differences that stay

- A streamed answer is chunked even for an HTTP/1.0 client, since nothing else can show that it was cut.
- A 401 has no `WWW-Authenticate`, which would open a browser's own dialog over the console.
- Telegraf's `influxdb` output still drops a batch on a true 401.

## Two of the store's tests

`Replicas.ReadRightlyUnderAllFaultsAndConverge` expects earlier lineages to be gone once a later one
has expired anything. That is what "oldest first" needs: otherwise a replaced value would come back.
But the test takes the floors from the store, so it never asked whether expiry was due, and the first
fault above passed it. `HistoryThatAForkSendsAgainAgesNothing` asks. Replicas adopt each other's
ledgers, which is why retention [needs a majority](office-replicas.md#retention-by-majority).

`WhatAPeerHasAppliedOutranksHeldSpansOfARival` holds the rival's spans from one seal past the fork.
Spans that begin exactly at the fork are not outranked: nothing contradicts them until the shared part
has arrived, and that applies them. The manual claimed more. It now says so, and
`ARivalThatBeginsAtTheForkIsAppliedAndThePullSaysSo` pins the case, which the office's vote then mends.

## A test that was wrong

`test_a_scan_outlives_any_one_replica[kill]` failed once, on a busy machine. It took any answer from
the restarted node as that replica's return, but a gated node answers through its peers. The logs show
the next replica killed while the last was still gated: two faults at once, for which reads stop by
design. It now waits until the restarted node itself calls all three replicas open.

## A second reading, after the speed work

Kept plans, names found at the replica, early scans, packed pages and the stuck witness were read against
DuckDB's source and the rules for reading a chain. Each fix has a test.

| Where | Fault | Fix |
|---|---|---|
| A replica's name index | It was kept by lineage, and an early scan fills it before any peer has confirmed the snapshot. A replica that had taken a clone's files, was outvoted and fetched the chain again kept the clone's index. `WHERE key = ...` then found no rows for a series that exists | It belongs to one catalog in memory |
| Times as arguments | ICU's cast reports success for a malformed time, and `Value::CastAs` returns its NULL. `values_at('yesterday')`, `trend` and `energy` then read an unset number as the time. A malformed `timestamptz` parameter matched no row. Found by a slip in a test: DuckDB does not read `00:45Z` | The cast throws |
| `energy` | DuckDB rounds a named argument to its declared type. With `scale := 2.5`, a rise of 100 was billed as 300 | A fraction is refused, also for `modulus` and `energy_max` |
| Remembered searches | To DuckDB `INTERVAL '1 month'` equals `'30 days'`, so a condition on names got the other's series. It also takes `age()` for constant, which would go stale at midnight (read, not tested) | The texts must match too, and `age()` is not remembered |
| Kept plans | `current_query()` was empty from the second run on | Its plan is not kept |
| Pages | A few bytes could claim 16M rows, and each column took the memory before it failed | Rows are bounded by bytes |

### What held

- `tests/test_sql_differential.py` writes an uneven history (4,200 rare series, dense ones, all types, rewrites,
  deletions) while it is sealed and compacted, and checks it against a model. It runs random statements, each with
  four sets of literals or parameters, over HTTP and PostgreSQL in three time zones. 5,280 statements on four
  seeds gave the same rows as over a copy with DuckDB's own planning. The test fails if a sort is skipped for
  nine series, or if a kept plan keeps its last conditions. NaN cannot be written, so it appears only as a result.
- 2,784 statements with odd literals (enums, collations, `COLUMNS`, `TRY_CAST`, the edges of each integer type)
  gave the same outcome with a kept plan as without.
- A stuck witness keeps reads monotonic. Its position was taken while it was open and after the read began, so
  with the reader's own it makes the two answers that a floor needs; a second disk still confirms the pin.
  `NoReadGoesBackwardAmongFullDisks` passed 300 seeds, and failed 10 of 10 when a stuck answer alone ended the read.
- Fuzzing found nothing in 14 core-minutes each: 0.84M spans and 0.65M pages.
- 130,000 small messages to a peer that never read held the caller up for 5 ms at most, on a busy machine.
  The write follows a poll but is a blocking one, so a kernel that is out of TCP memory could hold the loop
  for the socket's 2 s. That was not tried.
- `sync_file_range` only starts and paces the writing. A wait consumes a write error, which is why it fails the
  write; span files and backups still end with a full sync. Read, not run.

A wrong guess: the model first counted no correction for a write over a deleted sample. docs/use/billing.md says
that it is one.

### The failover tests with rows that do not pack

1fea654 changed their data, since packed rows let a scan end before its replica died. They are as strict as
before: every row is still compared, and no limit or timing changed. Three planted faults (repeats kept, the
position not kept, a lost replica taken for the end) each failed both cases of
`test_a_scan_outlives_any_one_replica` and at least three unit tests. `AScanThatBeganWithItsPinResumesElsewhere`
did not require that the scan moved, and now does. The other changes to tests of queries add cases, move the
fixture or follow the new page format.

### Full disks before the gate had opened

`test_an_office_whose_disks_are_full_alarms_and_loses_nothing` failed 5 of 13 runs side by side, each time with
"this copy is not open". It restarts all three replicas and took one answer for their return, so it could fill
a disk whose replica was still gated. That replica can then never reach its peers' position. If those two are
stuck apart, no read is safe: the gated one may have confirmed the higher position and lost it. So reads stop
until space is freed, by design. The test now waits until all three are open, and asserts what it did before.

A second look ran the old test 28 times, and it failed once: gated at 46, open at 51 and 56. Reads came back with
the space, and nothing was lost. Filling the disks in turn gives that state every time, also by a restart or a
kill after all three were open, which the manual did not say. `test_replicas_stuck_apart_...` now covers it on
purpose. Its first draft freed one disk only, and failed 4 of 6 runs: that replica passes the other, and they are
apart again. Left open: no alarm says that such a chain cannot be read.
Its state is `repairing`, with the disks' alarms.

### A race between two limits

`test_a_runaway_is_killed_and_replication_goes_on` set 200 MiB and 4 s together. With four copies on two busy
cores, three stopped a greedy query at the time limit, where the test expected the memory's. Each limit now
has its own cluster, with the same values, statements and assertions.

## A third reading: real clients

Telegraf's source (1.40) was read. The same statements then went to PostgreSQL 15 and to Weir, over the same
rows, from JDBC 42.5, asyncpg, node-postgres, postgres.js, psqlODBC, psycopg 2 and libpq. pg8000, DBD::Pg and
psycopg 3.2's pipeline ran against Weir alone. Each fix has a test.

| Where | Fault | Fix |
|---|---|---|
| Telegraf | A default batch could get 413, and was dropped | [Left](plant-limits.md#telegrafs-batches): only its older output does so |
| Line protocol | A file with a byte order mark got 204, and its first sample went to another measurement | The mark is skipped |
| Parameters | DuckDB casts an untyped one to the type beside it, and rounds. `sum(int_value * $1)` with 0.001 gave 0, and `int_value = $1` with 1006.6 found 1007: from node-postgres, and wherever else parameters go as text, as over HTTP | Such a parameter becomes a number. A quoted literal is refused |
| Literals | DuckDB's cast from DECIMAL to DOUBLE rounds twice. 14 of 500 random doubles, written as psycopg 2 writes them, did not equal themselves | A constant is read from its digits |
| `LIKE` | DuckDB has no default escape, so `'power\_%'` matched nothing, and JDBC did not find `lineage_breaks` | A backslash escapes `_`, `%` and itself. Escaping any character, as PostgreSQL does, would silently break pasted keys |
| Arrays | `$1::text[]` without a stated type, and psycopg 2's empty list, were errors | Both are read |
| Catalogs | JDBC could not read an interval as an object, nor list keys. asyncpg's pool calls `pg_advisory_unlock_all()` | Answered |

A wrong guess: a parameter's constant does not keep `$1` as its alias, so a trial binding marks each by its value.
Another: DuckDB would shift a `timestamp` parameter by the offset that JDBC adds. It ignores it, as PostgreSQL does.

What Telegraf does with each answer:

| Answer | `influxdb` | `influxdb_v2` |
|---|---|---|
| 503, or none in 5 s | tries the other nodes, and keeps the batch | keeps the batch, and waits for `Retry-After` |
| 400 | drops it; Weir has saved the good lines | the same |
| 401, 403 | drops it | keeps it |
| 413 | drops it | halves it |

ISA-L's erasure calls, the file-server outbox, the record log, SCRAM and the changes to sockets and files since the
baseline were read again, and nothing was found.

What is left:

- Telegraf itself has not been run: Debian does not package it.
- A line with a string that is not UTF-8 is refused whole, with its numbers. InfluxDB keeps it.
- If a refused line's first 120 bytes hold the words "database not found", Telegraf's `influxdb` output sends that
  batch again and again. InfluxDB quotes such a line too.
- These fail with an error: JDBC's `setDate` beside a time, a JVM whose zone is an offset, asyncpg's lists of
  numbers, `value * $1` without a type, and ADBC, which asks more of `pg_type`.
- `int_value` times a four-byte float is computed in four bytes, where PostgreSQL uses eight.

Three faults of the plant, found by other runs, were fixed with this reading. Each test failed before its fix.

- A node that won its election but could not commit, because both peers were still fetching the history, counted
  itself as a known leader. It sent no files, so the office said `silent`, not `no_quorum`.
- `weir replace` took the new machine's reports for the old one's, and refused for ever in the manual's own order. A
  report now names its node's URL. Asking whether the reporter hears its peers was rejected: an old node that is cut
  off one way would pass for the heir.
- A replaced node's address reached the checkpoint only at the next seal. If all three nodes restarted before that,
  they waited at the gate for the old address, with the new one in a log that they could not apply. Each node now
  writes it down when it learns of it, and `weir replace` answers after that. Dialling whatever URL a peer reports
  was rejected: an old node that woke up would draw the traffic back, and one vote would have two disks.
