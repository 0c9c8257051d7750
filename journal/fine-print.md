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

If two runs overlap, the later one stops the earlier.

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
