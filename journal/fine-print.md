# What the manual leaves out

Each fix of a rare case had added a sentence to the manual, until the ordinary case was hard to find. The manual now keeps what a user needs in order to act.
This page keeps the rest: how rare cases were decided at release 0.4.1, and details that the program explains when they arise.

## Loading files

- If the plant is busy or has no leader, the load keeps trying for five minutes (`--retry-for`). On a
  slow line it sends smaller requests, down to about 10 kbit/s.
- `--db` is read as a bucket's name: `scada/autogen` is the db `scada`. For a db that really has that
  name, write `scada/autogen/`.

A series with a whole number beyond 2^53 is stored as integers. A first column with no name, whose numbers rise by 1 in every row, is left out. An option takes a column's name, or its number from 1.

| | Read as they come |
|---|---|
| Cells | separated by commas, semicolons, tabs or bars; quoted or padded; any line ending |
| Rows | in any order; titles above the header, up to three rows of units below it, blank rows, rules, a repeated header, and `#` comments before or after the data |
| Numbers | decimal points or commas; thousands marked by commas, points, spaces or apostrophes; `1e-3`, `−1`, `1-`, `(1)` |
| Dates | `2024-03-14T10:00:00.5+01:00`, `14.03.2024 10:00`, `3/14/2024 10:00 AM`, `14-Mar-2024`, `March 14, 2024`, `20240314T100000Z`, `24:00`. Month names are English |

The load stops at these, among others:

- **A column could either name the sensor or be a field.** Say which with `--tag-column`, or with `--float-column`, `--integer-column` or `--text-column`. The load asks about a column that has:
  - different words, unless it is called Status or the like, or the words are such as `Good` and `OFF`;
  - different whole numbers, if it is called Bay, ID or the like, or stands left of the times;
  - numbers that take turns, or that change just where the times start again.
- **Files that fill one series seem to be of different sensors.** They differ in their units, in such a column, or in their titles apart from dates and times. Load each with its own `--tag`.
- **Two rows give one series different values at one time,** or two CSV files fill it over the same period.
- **A time could be read in two ways.** It has no zone or a two-digit year, its hour occurred twice, or its file does not show whether the day is first.
  That takes two dates such as `13/07`, or one beside the day before or after it.
  Or the file names another zone than `--zone`, or one that Weir does not know, or another column may hold the time or a part of it.
  Or the rows are out of order, and another way of reading the times puts them in order, at least within each day, as with a 12-hour clock without AM and PM.
- **A number could be read in two ways,** as `1,234` can, unless other numbers of its series show what the comma means. The file's other series can settle it too, if none of them uses the other mark.
  They show a comma to mark thousands only by a number such as `1,234.5`.
- **A cell or a row does not fit:** text among numbers, a cell such as `12E4` that may be a code, a series with nothing but `None`, a bad time, too many cells, or a last row that seems cut.

It settles nothing that only this file shows. Fields are `auto`, and the decimal mark, date order and unit of time are comments, so later files are checked as without a layout.

Options may add to a layout, but not contradict it. A `[[series]]` has its column's `null` and `decimal`, unless it gives its own. A null of `-9999` is also `-9999.0`.
A file with UTF-8's byte order mark is read as UTF-8, whatever `encoding` says. `repeated_hour = "in-order"` is for rows that run through that hour twice, oldest first.
A series that has more texts than numbers, and not all the same text, keeps them even under `stray_text = "skip"`, unless it is given a type.
By default a short row is bad if nearly all other rows have a number there. Plain text in `time_format`, such as `EDT`, says nothing of the zone.

| Export | Notes |
|---|---|
| InfluxDB 1's CSV, `name,tags,time,...`, or `name,time,...` with times in nanoseconds | Query with `GROUP BY *`, so that the tags are in `tags`. The file has no types: use `--integer-column` for integers. The load asks about a column that could be a tag, and about a string such as `0042` that reads as a number |
| InfluxDB 2's annotated CSV, as from `influx query --raw` | Types are kept. Without its `#datatype` row, a series that mixes kinds, or a number such as `0042`, stops the load. It may hold many tables, pivoted or not, but only one `result`. A regrouped pivot with strings stops the load. So does an empty string under `_value`, until `empty_text` says what it is; in a pivot it is a null by default. Naming any column makes it a plain CSV file |
| Line protocol | Every line needs a time. One bad line stops the load. A later line replaces an earlier one for the same series and time |

A file is taken for line protocol if its name ends in `.lp`, or if it is not `.csv` or `.tsv` and its
first line reads as such. Its times are nanoseconds unless `--precision` says otherwise, and you must
say if they would all fall before 1973, or if some look like seconds. An export of InfluxDB 1 that begins
with `CREATE DATABASE` goes in with `influx -import` instead, with the token as its password. The load
stops if the `# CONTEXT` comments of its files name two databases or retention policies.

## Tokens and keys

A command that changes one of a site's first tokens overrides `auth.tokens_file`.

A token has expired once the site's clocks agree on that, and no clock brings it back. A node answers it with 503 if its own clock says so, or a peer's that no third one outvotes. A plant node that has heard no peer since its start does so for any `write` or `admin` token with an expiry.
So do all nodes if their clocks leap past its end by over an hour at once, or are that far past it when the site starts. It works again if they are put right within a day.
A week before, `token_expiring` names each `write` or `gateway` token that is in use, and any other that has been in use over HTTP for a day.

| With a scope | Shows |
|---|---|
| SQL over HTTP and PostgreSQL, `weir follow`, the console | only its sources and series, as if there were no others. A mark that names other sources too still works |
| `audit` | the acts of its plants, but not the office's. With `--match`, nothing |
| `lineage_breaks` | each break, without who made the ruling and why |
| `/status` at the office | its chains, with their breaks likewise, and the nodes without their alarms. With `--match`, a chain's alarms have only their codes |
| `/metrics` | with `--source`, only the lines about its sources |
| `GET /sensors` | the rules for its sources, and those for all. With `--match` it is refused: use the table `sensors` |
| any other route | 403 |

A bill or a trend is the same with any token, or is refused. So it heeds a sensor's fields `serial`, `valid`, `Quality`, `quality` and `QUALITY`, and the quality field that the catalog declares, even if `--match` leaves them out. Any other field that `quality :=` or `serial :=` names must match, under each of the sensor's names.
An alias makes a former name's samples part of a sensor. So a token that matches the sensor also sees its former name, and that name's values through `trend` and billing, unless they are in a source outside the token's scope.
Only the catalog in force widens a scope like this: a query is refused if its mark's catalog would show more. A bill says that a meter has a later name, but gives that name only to a token that sees it.
Positions and marks tell how much a whole source holds. No SQL worker serves two scopes.

`GET /admin/access-log?name=...&since=TIME` gives one node's access log.

| `event` | Is logged | With `time`, `node`, `token`, `address` and `protocol` |
|---|---|---|
| `login` | at a token's first request on each connection | `request` |
| `refusal` | for each 401 and 403, and each failed login to PostgreSQL's port. `token` is empty unless the client has proved one; `--strangers` lists those lines | `request`, `error` |
| `statement` | when it ends, or its node is stopped | `statement`, `parameters`, `rows`, `ms` and any `error` |
| `statement` | after a restart, if the node crashed before it had that line. `time` is the statement's start | `statement`, `parameters`, and the `error` "the node crashed" |

A statement and its parameters are logged whole. So one with a text that looks like a secret, `weir_` and over 32 hexadecimal digits, is refused. A name with exactly 64 is not.
Any other text is cut at 4,096 bytes, and loses whatever looks like a part of a secret. Each node keeps its lines in `access-log/` in its data folder, up to `auth.log_size` (256 MiB).
Then the token with the most bytes loses its oldest, so no client can push out what a quieter one has done. If that leaves it less than a day, the node raises `access_log_flooded`.
A crash can lose the last 0.1 s of other lines. The files are not synced, so a power cut loses what the system had yet to write, and backups leave them out:
ship the files elsewhere if you must keep them. `weir_access_log_lost_total` counts the lines that a full or slow disk did not take, and a failed write raises `access_log_unwritten`.

Both commands name the nodes that have not heard. They fail if the missing office nodes could be a quorum of their own.
`revoke-key` also fails if those nodes hold two of the chain's three replicas. The revocation is still in force on the others. Start the missing nodes, or drain those that are gone.
Both commands fail too if too few machines can note the revocation.

A node that is cut off cannot know which tokens and keys have been revoked, so it answers most requests with 503:

| Request | An office node must reach | A plant node must reach |
|---|---|---|
| SQL, a backup, or a command | a quorum | a peer. `weir override` is taken without one, and does nothing until a peer is heard |
| a write | | a peer |
| 401 for a token that it does not know | a quorum | the leader |
| an upload, or a file in its landing folder | a quorum, or two of that chain's replicas. Until then the file waits on its disk, unused | |
| `/status`, `/metrics` | nobody. They hold no samples, and matter most on a node that is cut off | the same |

The `access` file of a practice restore counts for nothing at other addresses than the drill's. At the same addresses, what its list left out is ignored if a quorum of the other nodes has kept its data and its own files, and the node waits until it can tell.
A `revoke` command counts there, since the restore may have been real. So remove `access` after a drill that used the office's own addresses, or release 0.4.0.

The office takes no more diode files under a retired key. It still accepts that key's signature on the spans from before it was retired, since a gateway may have yet to deliver those.
The status lists the key with `@` and the furthest position that any of the plant's histories had then. A gateway may also still tell of those histories under that key, but only an office that was restored from before the retirement. Once no gateway keeps such old spans, by default after 30 days, end it with `weir source revoke-key s01 OLD`.

| What | Limit | Past it |
|---|---|---|
| Connections on a client port | `node.connections_max`, 4,096 | the oldest without a valid token is closed, or else one of the token that has the most. That token itself gets 503, or PostgreSQL's 53300 |
| Silence on a connection | 10 s until it has shown a valid token; after that, 120 s over HTTP | closed |
| A stall within a PostgreSQL message or answer | `sql.time_limit`, and at least 2 min | closed |
| A request's head | 32 KiB | 400 |
| Request bodies in memory, in all | 320 MiB at the office, and 60 MiB at a plant. A fifth of that is reserved for bodies of up to 1 MiB, and no token gets all of it. Readers have a budget of their own, and a request without a token gets none | A body waits up to 1 s if another token holds more. That token's large bodies get 503 meanwhile, and it then loses its youngest upload. If that is not enough, one token's only large body may go beyond the limit. Others get 503 |
| A body that is still arriving when another lacks room | 5 s, if its token holds more than the other's, or the other is a far smaller one of the same token. Otherwise, and for each token's oldest, 10 min | closed |

## Backups

`weir verify-backup` needs a little room in `TMPDIR`. If two runs overlap, the later one stops the earlier.

The backup uses another replica if one is down, frozen or stuck, or if its mount of the volume hangs for a minute.
But no other takes over from a replica that hangs after it has begun to write. After 30 minutes without progress,
that chain fails with the cause, and the run goes on with the next.

A prune removes nothing else. It leaves the pool alone, and does nothing while the cold store has a fault. Of `earlier/`, it removes only a folder whose rows had all expired when they were moved there.

| What was missed | What the backup does |
|---|---|
| All rows of some stretch | moves the chain's older rows to `earlier/SOURCE/1`, then `2` and so on, and begins the chain again |
| Only the series of a rule | moves the older rows that the office has erased to `earlier/`, since a missed row may have corrected them. The rest stays, and is not copied again |

A backup has each chain's pool too. After a ruling on a fork, it puts the spans that the chain leaves out in `earlier/`. If the
office had less than the backup at the ruling, the backup's whole copy of the chain goes there too.

`weir backup` says when it has used `earlier/`. Each folder there is a backup of one chain as it stood
then, which you can restore on a spare office. Unless a prune removes it, it stays until you do, which the next run reports once, as a failure. While a node is still erasing by a rule, the command may ask you to try again.

An office draws a random name at its first backup, and the folder remembers it. A restored office gets a new name, and so does a copy of the disks if most of its nodes have other addresses.

| The office | May it write? |
|---|---|
| wrote the last backup there | yes, however many of its nodes have since been moved or replaced one at a time |
| was restored in that one's place, with most nodes at the same addresses | yes, and the folder is then its own |
| is at other addresses: a second office, a drill, or a restore on new machines | no |
| lacks a command, a chain or a lineage that the folder has, as after a restore from an older backup | no. The folder may have the only copy of an amendment or a catalog |
| shows rows that the folder has forgotten, as after a restore with a longer retention | no |

| The file | That run |
|---|---|
| has rows that the office still has | copies them again |
| has rows that the office lacks | loses only those rows. What came before them goes to one folder of `earlier/`, and what came after them to another |
| was in `earlier/`, was a whole folder there, or was in a pool and has left the office's | fails once, to report the loss |
| was the `directory` or `breaks` of a folder in `earlier/` | writes it again, with no loss |

A restore stops if it cannot write, or if the whole volume seems to fail. On a read-only volume, two unreadable files in a row count as that. A single restored node takes what is newer from its peers, and follows their retention.

If the last run was interrupted before it had a chain's newest lineage, that chain is restored without the ruling. It then
forks or halts as it did before, and you rule again. An admission that the run had copied only in part is left out whole, so repeat that too.

A machine's note of revocations does not count if it was made under another address, in a drill, or by a node that has been drained.

If you restore the same backup again, the machines need the list again, and refuse one that names a token or key which they know a command to have revoked.

The office ignores the list if a quorum of its nodes has survived, or was restored with their notes and no list. Fewer
nodes may have missed a revocation, so otherwise everything that the list does not name is revoked, whichever node comes back later. A node with a list counts as down until it has heard enough of the others to tell which case applies.

## Retention

`weir retention --confirm` returns once the change is in the site's log and two nodes follow it. The act is audited, with the count of rows.

| Case | What happens |
|---|---|
| While a change waits | the old retention goes on. If the change also lengthens something, nothing more expires |
| No two running nodes agree | nothing more expires until two do. A node that hears no peer expires nothing either |
| The plant, or the office's directory, has no leader | nothing more expires, and no change counts, until it has one |
| `sources.NAME.retention` is set for a name that is not enrolled | it may be a typo, so the node raises `retention_without_source`. Until you enrol the name or remove the setting, nothing expires in any chain that this setting would keep for longer, and no change to such a chain can be confirmed |
| The chain has no rows yet | any setting counts as soon as all three nodes have said that they have none |
| A new or rewritten pattern | counts as shortening if its length is below that of any rule that it might override |
| A node restarts, or comes back with an old or empty disk | it learns what has expired before it answers |
| A node is paused, or its machine suspended | it expires the rows that it catches up on only once a second node, with the same setting, has them too |
| The whole office has been restored | every retention waits, since nothing can tell the old setting from a typo. Confirm it at once, because the alarm comes only when rows are that old. Until then, a query is refused if it reaches rows that are older than the setting |
| `plant.retention` is below `budget.outage` | the budget counts as the retention, so shortening that waits too |

A pattern counts characters, so `v?rme` matches `värme`, and `v??rme` does not. Release 0.4.0 also matched by bytes, so that `[ÅÄ]*` matched `Örebro`. A rule keeps that meaning until you have confirmed the retention again. Only a pattern with `?`, or with `!`, `^`, a class or a letter outside ASCII in brackets, asks for that. A node refuses a pattern that can match nothing, such as one with tags out of order. It also refuses a rule that follows one for all series, and a length such as
`18m`, which is minutes and may have been meant as months.

`trend` goes on giving the answers that it gave from the rows. Some quarter hours cannot be summed up: those that a late write, a repeated request or a delete has touched, and those with
many silences, or with values such as NaN. The rule keeps their samples, and a few more on each side, for `trend` alone. So a series that has such values all the time frees little space.

A trend with a declared quality or an alias needs raw rows of the sensor, of its former names and of the quality, back to the values that were in force at its start.
For everything but `trend`, the rows have simply expired. Samples that were stamped over 26 hours ahead are not kept.

These rollups lie inside the files that lost the rows, so repairs, moves, backups and the cold store carry them. Adding `+rollups` brings nothing back.

Any change that keeps some rollups for less time must be confirmed, such as removing `+rollups`, removing the whole rule, or shortening the longest length.

A plant that gets no writes reports its running time every ten minutes.

The rows of a retired source also age by the time for which the office has run since the source's last row came. A restart of a node can leave up to an hour of that uncounted, and before the retirement all of it.
The last seal of such a source is hidden when it expires, but stays on the disks.

Queries leave a row out once the site's log says that it has expired. The log says so at intervals of a 64th of the retention, but of at least a second and at most an hour. Each replica then erases the row in its own time.

A file expires with its newest write. So a row may stay a seventh longer than asked, or one seal if
that is more, but never goes early. After you shorten a retention, the existing files may each hold up to 512 seals, so their rows can stay longer. The oldest files go first, so an expired correction cannot bring back the
value that it replaced. Replayed files revive nothing. Series names, deletions and audit events never

Rows expire in the order of their writing, so one that is left may depend on one that has gone. Call a sample **back-filled** if its series has expired rows, and it is stamped before the last of the expired writes was made.
Weir gives no number that such a loss may have changed:

| What has expired | Then |
|---|---|
| perhaps samples after a back-filled one | `latest`, and `values_at` for a later instant, give NULL for its value, with a notice unless you named a `quality`. With a `hold`, `trend` gives no mean where it counts. In a bill, a silence after it is `suspect`, and so is a step of over two days |
| a field `valid` or `Quality` that `trend` heeds by itself | a bucket in which a sample without that mark counts has no means and no extremes, and its `reason` names the field. A back-filled mark vouches only for a sample of its own time, also if you declared the field |
| perhaps rows of a `quality` that you name, after a back-filled one | that row vouches only for a sample of its own time. For others, `values_at` and `read_latest` give NULL, and `read_samples` leaves them out, as if that row had expired too. It says so in a notice at any source where rows have expired, whether or not it has left one out. So write the quality with each sample of a load of history |
| a meter's quality that was in force | its readings have `unknown_quality` until the next quality that is not back-filled or has their own time, or `bad_quality` if that is declared. An expired field `valid` counts as a quality even if it held numbers, since types expire with their rows |
| its earlier serial numbers | the eight days before the first number that is left have the flag `exchange` |
| its serial number, by a shorter rule than the register's | all readings up to the last of those writes have that flag |

A query as of a mark is refused if retention has erased anything
since the mark was taken, and the query reaches into what is gone. It is also refused for rows that had expired at the mark and are there now, as
after a restore or at the other site. For a series, that is:

- all timestamps up to 26 hours after its last erased write, and later by any time for which the plant has since been off;
- the timestamps of its erased samples that were stamped further ahead, such as forecasts, and all between them.

If a series was first named in a gap that was given up, and its first row after that is erased, a mark from near that row is refused for it at all times.

## A plant node

The status also has `term`, which rises with each election; `rows`, which counts rewrites too; and `refused_writes` and `refused_lines`, summed over the running nodes since each started.
After `weir replace`, the survivors use the new address until their configs change. The command also works on a node that waits at its gate. A node whose data folder is another plant's is ignored, and stops with `log_diverged`.
An outbox that all nodes share moves no lead. If a server refuses every node, each is tried once, and again after an hour.

| The link | Needs a file for |
|---|---|
| works | about 8 h 30 min of sending, until it has finished repeating the file |
| is too small | up to 25 h 20 min |
| takes nothing | 8 h 20 min of the stall |
| has a backlog that does not end | 16 h 20 min |

Time in which the plant has no leader does not count.

Back-fills are also held when under half of the reserve is free. At most a tenth of the room is kept for lighter writers, besides what the next seal needs.
If two disks have under 16 KiB free, or one has while another node is down, queries write nothing to the log: they take 0.3 s more, and `complete_through` stands still at the plant.
When the node that keeps most dies, queries get 503 for up to 3 s.

A query is refused if it reaches back to the time of the latest dropped sample. If that sample was stamped over 5 s ahead of its writing, as a forecast is, this holds for its own series only.

A node with stranded files that needs room keeps as much history on the plant as it can:

- It first drops files that its peers also have, and that the link has finished with. Those are then on two nodes only.
- It drops the oldest stranded files to make room for what the link still needs.
- If it has more room than its peers, by at least the size of the stranded files, it also drops those before any newer file that no other node has.

A running node drops a damaged last copy once that is its oldest file. Its data folder holds:

| | |
|---|---|
| `log/` | the replicated log: what was written in about the last minute. Up to 96 MiB of used files are kept to be written over, while 2 GiB are free |
| `store/` | the sealed files, and the series' names |
| `addresses` | what the config said of each replaced node, when this one heard of the replacement |
| `unaudited` | a `weir replace` or `weir override` that waits for a leader to be audited |
| `headroom` | 16 MiB that are held back for a full disk |
| `checkpoint` | how far the log may be trimmed; the sender's place, tokens and replaced addresses |

A write reaches the third node's disk within about 0.2 s.

## Writes

The precisions `n` and `u` work too. `changes()` lists a deleted sample that is written again with its former value. Once a write has waited 4 s at a node that is cut off, that node refuses later ones at once.
A ticket may be refused from nine tenths of its life on. One that runs out while its request waits gets 503.
Telegraf's `influxdb_v2` output halves a batch that is too large, and each pick of a hanging node costs it 5 s.
Its older output gets 503, not 401, for an unknown token at a node that is not in step with the others. Its batches are saved whole, except for a line whose new names alone take over 16 MiB.
Of the 60 MiB for bodies, those over 1 MiB may take 48, and those over 4 MiB are saved one at a time. A series that had expired counts against `plant.series_max` from the minute after it is written again.

- Lines may begin with a byte order mark and end in CRLF, and a stray quote costs only its own line. But if the missing quote stands in a later line that makes no sense by itself, all between is refused as one faulty text, and each of its rows counts as dropped. The one exception is 17 sound lines in a row, some with strings, before a faulty line that has an `=`: those are a batch, and are saved. As in InfluxDB, a text may have bare quotes around a word.

A node asks its peers before it refuses a line for these limits, and answers 503 if it cannot. For new series, the limit is exact. If several requests compete for the last room, on any nodes, those that come too
late get 503 and save nothing. When they are sent again, their lines of known series are saved, and those of new series are refused.

`--db` may be a bucket's name, so `scada/autogen` means the db `scada`, unless a db really is called `scada/autogen`. If neither db has a matching series, the delete is refused as unclear.
Then write `scada` for the first, or `scada/autogen/` for the second.

Give times in RFC 3339 or in nanoseconds. `--from 0` is the start of 1970. Any other number that would put the start before 1980 and the end after it is refused, since you probably meant a year, a date or another unit.

A delete has the same life as a write: that of its ticket, or else 4 s from its arrival. If the count takes over a second, the delete is saved first, and the audit says "at least".
`weir delete` never sends a delete again whose answer was lost. It fails, and the table `audit` says whether the delete was saved.
It also gives each delete a random id, in the header `Weir-Request`. A request whose id is in the audit already gets 409, and of two copies that are under way with one ticket, one gets 503, so a proxy that repeats it hides no later write.

## PostgreSQL's dialect

The replicas aggregate by `date_bin` and `to_char` of `time`, as they do by `date_trunc`. With asyncpg, a parameter gets its type from its first use, or is `numeric` if it is used with several types of number.

| | Here, as in PostgreSQL | Over HTTP |
|---|---|---|
| names without quotes | are folded to lower case | keep their case |
| a column without an alias | is called `count`, `time` for `time::date`, or `?column?` | is called by its text |
| a name that both a column and an item of the select list have | means the item in `ORDER BY`, and the column elsewhere. Case counts | often means the item |
| `/` of two integers | drops the fraction: `7 / 2` is 3. `int_value`, `energy` and `total` are `numeric`, so `energy / 1000` keeps its own | 3.5 |
| any other quotient, a mean or a literal such as `1e3` of exact numbers | `numeric` | a float |
| `/` or `%` by zero | an error | infinity, or NULL |
| the type `float` | eight bytes | four |
| `round(2.5::float)` | 2 | 3 |
| a float cast to `numeric` | its first 15 digits | the fewest digits that read back the same |
| the text of a float, or of a boolean in `concat` | `3`, `1e+15`, `t` | `3.0`, `1000000000000000.0`, `true` |
| NULLs in `ORDER BY ... DESC` | first | last |
| NULLs in rows that are compared | give NULL, unless the rest decides | equal each other |
| `b IS NULL` of a table's whole row | asks about each column | asks whether an outer join found the row |
| `extract`, and `date_part` | `numeric`, and a float. Seconds keep their fraction | mostly integers |
| `date_trunc` of a timestamp, and of a date | a timestamp, and an instant | a date, for a day or more |
| a text with a time of day, compared with a date | loses the time of day | refused |
| `generate_series` in a select list | rows | a list |
| `generate_series` of dates, in a session with a zone | instants | timestamps |
| `x` in `FROM generate_series(...) x` or `FROM unnest(...) x` | the value | a row that holds it |
| `~`, `!~` | match any part of the text. `~*` and `!~*` ignore case on both | match the whole |
| `SIMILAR TO` | `%` and `_` are wildcards | takes a regular expression |
| `\_`, `\%` and `\\` in a `LIKE` pattern | escapes | no escapes |
| `\w`, `\s`, `[[:alpha:]]` and their kin | know all of Unicode, as under the locale C.UTF-8 | know only ASCII |
| `trim`, `ltrim`, `rtrim` | remove only spaces | also remove no-break spaces |
| `regexp_replace` | takes the longest match, which `\&` stands for | takes the first |
| a cast to `varchar(3)` | cuts the text | keeps it whole |
| `substr` from a position below 1 | begins before the text | counts from the end |
| `format` | fills in `%s` | fills in `{}` |
| `'{a,b}'` in `= ANY` or `<> ALL`, or cast as in `'{1,2}'::int[]` | an array of one dimension. Elsewhere it needs the cast | an error: write `['a', 'b']` |
| an array that is empty or NULL, in `\|\|`, `@>`, `<@`, `array_length`, `array_to_string` and `string_to_array` | as PostgreSQL documents them | as DuckDB does |
| `->`, `->>`, and `#>` or `#>>` with a literal path | JSON's operators | `->` also makes a lambda |
| `tags::text` | JSON | `{bay=7}` |

| Form | Write |
|---|---|
| a name that could mean two columns, such as `"Time"` and `time` of one subquery | other aliases |
| a key that is empty, is `*`, or begins with `/` or `$`, after `->` or `->>` | `#>> '{/a}'` |
| a lambda with `->` | `lambda x: x + 1` |
| `//` of anything but integers | `floor(a / b)` |
| a row with a NULL in it, in `NOT IN (SELECT ...)` or where the value of `IN` is used | `EXISTS` |
| a date `AT TIME ZONE z` | `day::timestamp AT TIME ZONE z`, for midnight in z |
| `date_trunc` to a century or millennium | `make_date` |
| a negative index of an array | `list_extract` or `list_slice` |
| the text of an array or a row | `array_to_string` or `to_json` |
| a cast to `char(n)` that would need blanks | `varchar(n)` |
| `regexp_matches` in a select list, and `substring(text FROM 'pattern')` | `~` or `regexp_extract` |
| `\b`, `\B`, `\x` or `(?m)` in a regular expression, `\W` or `\S` in brackets, and what RE2 lacks | the characters themselves |
| `regexp_replace` with a pattern from a row, a lazy quantifier beside another, `g` and an empty match, or `\1` beside alternatives that may overlap | a plainer pattern |
| `.*` or `.+` in `SIMILAR TO` | `~` |
| `%I`, `%L` or a width in `format` | `%s` |

- **A `numeric` has at most 38 digits.** A cast to a bare `numeric` keeps 18 decimals. A quotient, and what is computed from one, keeps 20, so from 0.0001 up it has all the digits that PostgreSQL gives. Such numbers come without trailing zeros.
  - Further decimals are rounded away. But Weir refuses a quotient or a product of constants that would keep under nine digits, a cast that would leave a parameter or another constant so few, unless `round` or `trunc` takes them off at once, and a cast that would round a literal.
  - It also refuses a result that has too many digits before the point, or a number that is compared with one and has too many: `time_ns / 1000.0` fits, and `time_ns / 1.0` does not.

In `to_char`, a number must fit its format. A text that is read may end early. `TimeZone` takes an IANA name, or an offset as JDBC spells it, where `GMT-05:45` lies east. A rollback undoes `SET`.
A setting is at most 1 KiB, and the `NULL` text of `COPY` 64 bytes. All 128-bit and unsigned 64-bit integers are `numeric`.

## The sensor catalog

A length may also be written `1y` or `0:15:00`, and fillers may have spaces between them. The file's cells may be separated as for `weir load`. A series takes all four `alias` columns from one rule. Each `*` of an alias's pattern matches as little as it can. To rename a tag that is not a key's last, use a pattern such as `*,bay=north,*`.

- **Nothing is billed twice.** Once the new series exists, the former one's energy is NULL, with the flag `renamed`. That holds for every period that begins before `alias_until`, and for all periods if you gave none. So ask by the present name, also about the past.
- After `alias_until`, the former name is billed again only if it shows another register. Weir compares the two at the period's start, middle and end.
- A total is NULL, with the flag `ambiguous`, if it needs a former name that the rules give to two meters. So is that of a former name which shows another register, if there is no `alias_until`.
- The rules of the present name hold throughout. Each reading goes by the quality under its own name. Serial numbers and amendments count under all names.
- A bill is refused until the former name's source has delivered its part of the period, and a trend has no value in what is still to come. Retire a source that has closed.
- A query is refused if it needs a source that is not enrolled, or is outside the token's scope.

An import is refused while so many office nodes are down that they could answer queries by themselves, with the old catalog. If the network splits during an import,
the nodes that have the new catalog answer 503 until enough others have it.

A file has at most 64 MiB and a million rules, and a cell 4,096 bytes. The office stores only the rules that each import changes, compressed, and up to 24 MiB of those in all:
some millions of rules. Beyond that it refuses a large import, but keeps 4 MiB for those that change up to 4 KiB, and another 4 MiB for amendments.

Before the copy, it refuses a mark whose version it lacks, and names that version.

| The series | Its draft |
|---|---|
| is polled | `hold` of three periods, so that an outage lowers `coverage` |
| is a state that reports its changes, such as a breaker or a tap changer | `hold` of `forever` |
| reports unevenly, as with a deadband | `hold` of twice its longest usual silence. A silence that has happened only once does not count as usual |
| is a register that often stands still | `rests` of 1.5 times its longest usual standstill, and `energy_max` if it then starts with a burst |
| has rolled over at a power of ten, or at 16 or 32 bits | `modulus` |
| stood still and then caught up, or stood still for far longer than usual | a note with the times. Those standstills do not count toward `rests` |
| catches up after standstills that are shorter than its usual rests, or after most of them; or rises only after standstills of equal length | no `rests`, since that would let a freeze pass for a rest. A note gives the value to declare if the meter is sound |

It reads each series' newest samples: about 4,000 of a steadily polled one, 100,000 of an uneven one, and two million of a register. Each substation has the time limit of one query.
Twenty or more series of one measurement and field share a rule if all get the same, and its pattern matches no other field. `suggest_sensors()` gives the drafts as a table, so that a query can pick some series.

No draft can tell a sensor that has died for less than its `hold` from a steady one, nor a rest from a freeze after which the register does not catch up. `suggest` drafts no `fillers`.

## The change feed

`--once` exits with 1 if it is stopped before it has caught up. Samples that were saved within one tick come in order of time. `--cursor` is refused if the output is a network socket, which does not tell what has been read.
`--since now` asks every source once, for its place. If that fails, the feed begins without those that `--where` leaves out, and is refused if one of them later passes the condition.
The command turns to another node after 4 s of silence. If no node answers, it gives up after 10 s at its start, and after a minute with `--once`. Otherwise it tries for ever.

A statement reads the stored files between its two marks, and looks up any deleted samples. The newest minute comes from memory. An older file may hold an hour, and the first statement that reaches it reads all of it.
Later ones read only the blocks that hold their rows, each of up to 8,192 samples of a series. So go through old history in steps of tens of millions of rows.

`weir follow` cuts such a range to the condition's bounds on the time. It counts any other test of the time, such as `month(time) = 10`, as passed.

A delete in a seam spares some samples of its range. If it also reaches expired ones, the changes are refused as expired.

## Bills

At a roll-over, a zero is a reading if its neighbours are at most ten of the last digit apart. A meter's peak is its third-highest load, so one with under three rises has none.
A standstill is no rest if it begins or ends with a fall or a leap, except that a meter with a new serial number may begin with one.
A frozen value's repeats must be deleted before the true reading is written, or that reading would pass for a glitch among them.

After a freeze, the register may be catching up, so its readings are too low. Weir looks for steps soon after the standstill that are over a quarter faster than the load before it.
The catch-up lasts until the last such step.

A register that is polled faster than it changes repeats every value. Such a brief repeat is no standstill. It must be over within a minute (or `tolerance`, if less),
and either last as long as the meter's values usually do, or end with the meter's least rise.

A week with a `suspect` step is judged again with half a year on each side, or 65,536 readings. A verdict can change as later readings arrive,
as when a standstill outlasts `rests`.

Weir reads further, up to a year, on a side where the register has changed under 16 times.

| | |
|---|---|
| The peak | A rise counts as spread over the time since the register last changed, so neither a coarse last digit nor a value that froze and caught up raises the peak. Through a silence, the meter may have run at 1.5 times its peak. A rise of ten of the last digit always passes |
| A glitch | It may last for any time. But wild readings that rise more than three times look like another meter, and are no glitch. The first three rises after a fall or a leap are `suspect` until a fourth shows that they were no glitch. So are the few readings between a silence and a leap, if all fits without them |
| A brief repeat | It is compared with the last eight changes: it may last 1.5 times their median gap, or end with 1.25 times their least rise |
| A catch-up | The load before a standstill is that of its last eight steps. Faster steps are looked for in the next 64 readings, or in four times the standstill's length if that is more. The newest reading is in doubt if the one before it is |

An exchange lies between the last sample of the old serial number and the first of the new, and at most eight days before that.
If the register falls or leaps just once in that time, only that step and any silence get the flag `exchange`. Otherwise all of that time does.
After that step, a zero or an unchanging value may mean that no meter is connected, so it is flagged too, until the new number is read.
A meter's first serial number counts as an exchange only if it ends a silence, or if earlier ones have expired.

`written_at`, `corrected_at` and `deleted_at` are by the plant's clock. Writing the same value again
is no correction. A correction stays listed after its sample is deleted. If you then write another value, that is listed as a correction of
the deleted one. `weir delete` at the plant deletes a range, after a dry run.

## The relay and the generator

On a disk under 10 GB, the demo's load stops when under a fifth is free. `--second-office` implies `--gateways`, and adds `second_office` to `cluster.json`; `--diodes 2` adds `second_relay`.

| Route | Role | Meaning |
|---|---|---|
| `PUT /files/NAME` | write | takes a file of up to 128 MiB: 204, or 503 in a stall or after 2 s behind a cap |
| `POST /faults` | admin | changes the keys given, all or none |
| `GET /faults` | read | the faults in force |
| `GET /stats` | read | since the start: `files_in` and `bytes_in` (with what is then lost), `files_out` and `bytes_out` (with duplicates and replays), `files_lost`, `files_damaged`; and `bytes_waiting` now |

Like a real diode, the relay delivers to one office node: the first of its list. If that node refuses a
file, or gives no answer for about a second, the relay turns to the next, and sends the files in flight again
there. Every 5 s it tries the earlier nodes with a copy, and returns to one that takes it. A file is lost once every
node has failed it, after 5 s, or when 512 MB are already waiting.

Corruption changes one byte. A reordered file is held back until one to three others have passed, for 2 s at most. For replays, the relay keeps the first 16 files and at least the last 100.
With datagrams, a cap queues a quarter of a second's worth, or `buffer_mb`, and loses the rest.

| At 150,000 samples/s | Series | Values |
|---|---|---|
| `phasor`, 50 Hz | 2,400 | six float32, a computed double and a decimal |
| `analog` | 15,040 | a decimal and a `Quality` string; 0.1% corrected 10 s later, 0.1% back-filled 3 h late |
| `meter` | 9,399 | an unsigned register, an integer and a decimal |
| `vibration` | 1,881 | noisy doubles |
| `breaker`, `event` | 11,280 | booleans and strings, on change |

All but the phasors report about once a second, with jittered times. `--incompressible` makes every
value a random double and jitters every time.

## The history checker

Writers give up after 5 s, and the hasty one after 3 ms to 1 s. Clock steps are of up to 400 days. One fault wipes a node while the only other current one is paused.
Operators follow the manual during the faults, and repeat a command until it succeeds. Each backup that succeeded is restored, and counts as a read that lasted as long as its run. A restored plant is read only at the office.

A destroyed or damaged node is its cluster's one lost disk. Survivors that restart and wait for a
destroyed node are overridden as the runbook says, and no rule is waived for that.

Of `--also`, `watch` has `catch-ups`, `tokens`, `scopes`, `feed`, `outage`, `postgresql`, and the drains of `moves`. It cannot see a crash. These rules have exceptions or bounds:

| Rule | Broken by |
|---|---|
| `revived` | a request that follows one which began after its 503, or after its client gave up at 5 s |
| `backward` | a read behind one that ended before it began; a plant's or a backup's also counts the office's; each office goes at its own pace |
| `incomplete` | a read without a write saved 10 ms before its `complete_through`, by the plant's fastest clock, until one is stepped |
| `blocked` | a write that fails, unless its hasty client hung up, or a connection that a node refuses, with no fault at its plant in the 15 s before; a writer's connection that a living node closes outside a fault |
| `unalarmed` | after an outage, neither the data nor a halt with a resend code, within two catch-ups and 10 s unless a fault delays it; after a restore, no alarm of a fork |
| `dropped` | an office node that counts dropped bytes, or raises `packets_dropped`, before any disk there was full or bad, in a run that is not `cramped`. While it passes on that alarm from a gateway whose disk was full, only its counters are judged |
| `harm` | an alarm of differing replicas, or of a damaged, wrongly merged, evicted or lost span, even if that was mended; `rot` and failing reads excuse only `span_damaged`, for 15 s, and the office's repeating that of a plant until its lag shows that it has heard of later times |

## The replicated log

A gate ignores an answer from a peer that knows of a later replacement, until the plant's reports have brought that news.
The leader sends entries while its own disk syncs them. Whatever arrives before they are committed shares the next round, up to 256 KiB.

At a plant, only one follower gets each write at once: the one that proposed it, or else the one that helped with the last commit. The other
gets samples and ticks in batches, every 200 ms or 256 KiB, which spares it most of its syncs. It is sent everything at once if a commit
takes over 3 ms, if it has proposed something itself, or for any other kind of entry. So the loss of a follower delays one write by 3 ms.

A proposal is never applied twice. A leader takes each proposer's serial numbers once and in order,
so a forward can be repeated. It goes to a new leader only after that leader's opening entry was
applied without it. A failover therefore delays a write and does not fail it. After 4 s the outcome
is reported as unknown. From then on, a node that has no leader or gets no entries refuses proposals at once, until that changes.
A node that applies an entry under its own serial which it did not propose has been reverted, and goes on as a new proposer.

A proposal expires 4 s after it was asked for. The proposer states that moment by the leader's own
monotonic clock, for which each of the leader's messages gives a lower bound. That bound allows for two clocks that a time daemon slews apart by a sixth, so at a follower a proposal may expire after 3.3 s. The leader appends
nothing that has expired. For a later leader the moment is carried over in log time, which runs on while the proposer's machine is suspended. No check is needed after that: an entry fixes all that precedes it, so one
in a deposed leader's log is either dropped or committed ahead of every later proposal.

The heartbeat is 50 ms; while entries flow, they stand in for nine heartbeats in ten. After 8 or 9 silent beats a follower asks for a trial vote, which a
peer refuses while it still hears a leader, so one cut-off node disturbs nothing. A peer that must refuse because its own log is longer stands itself. A leader that has
heard no quorum for 1 s steps down, and so does one that has lacked a quorum of working disks for
3 s. If heartbeats overtake its entries on the way to both followers for half a second, its port is too narrow. It then resigns, tells one follower to stand at once,
and does not stand for 3 s, since its log is the longest. It does so once a minute at most, or whenever both have stored nothing for 5 s.

A leader hands over to a fit peer if its disk fails or takes 2 s over a write, if it has applied nothing for 3 s, or if the application says that it
ails. A peer that ails is handed nothing, so three sick nodes do not pass the lead round.

If only the path to one follower is bad, the other follower gets the lead. That happens once the first has lost the leader but talks with the other, or once its proposals have got nowhere for half a second.
Its own port may be to blame, so it makes that complaint only once a minute.

Each message names its sender's lineage. A peer of another lineage counts as an empty disk if the third node shares ours, and otherwise as
silent. A node whose two peers agree on another lineage stops with `log_diverged`.

Three empty disks hear each other and start by themselves. A node that finds damage in its log cuts
the log there, and is then just a node with an old disk. At a sector that cannot be read it does so after 5 s, and only while both peers say that their logs are whole. A group of one has no peer to ask: on
damage it stops with `log_damaged`. After an override, a plant's log goes on from its sealed files at least.

A follower also ignores entries that were sent over 250 ms before others of that term that it has had, since a reverted leader may be filling those positions a second time.

From `pair` on, commits and elections need both other nodes, and the third gets only committed
entries. At boot, one peer suffices if the more advanced of the two logs ends under `sealed`. The
leader steps back as soon as the third node has what was committed 2 s ago.

A node that is told to stop does not wait for that. It hands the lead over and is voted out at once. If a peer is silent, the stop waits until that peer answers or is voted out.
The leader votes a stopping node out only once the remaining follower has answered since. A stopping node is not sent the entries that vote it out, so a copy of its disk can still found a restored site.
