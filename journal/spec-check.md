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
  docs/writing.md: `time` as a name, and `\=` or `\"` in a measurement. InfluxDB's queries unescape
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
- Telegraf's `influxdb` output still drops a batch on a true 401, and on 413.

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
