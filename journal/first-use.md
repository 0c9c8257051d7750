# Using it from the manual

The demo, the package under TLS, resend, export, a restored plant, backup, node moves, key rotation,
a CSV load and an invoice were each typed from the docs, with a beginner's mistakes.

## A restored plant undid corrections

After a restore and `new-lineage`, the audit table showed each old event twice. The new lineage had
begun "after its position 0", though the histories parted near 320: it must begin where a sealed
span does, and the office only knows that for the edges of its files, which compaction had merged.
So up to 512 seals of shared history came again, last in write order. A value corrected after the
backup went from 110 back to 100, and a deleted sample returned. The simulator missed it because it
stops comparing reads with its model once a chain has a break.

| Option | Verdict |
|---|---|
| Begin at the last seal before the parting | Spans do not list the seals inside them, and up to a minute would still repeat |
| Work out the shared part when reading, from each lineage's epochs | No format change, but a lineage that begins in mid-epoch does not know that epoch |
| Record the shared position in the break, and hide rows and notes up to it | Chosen. Reads already hide by position, for deletions and marks |

The position is the greatest over all earlier lineages, since the same backup may be restored twice.
The break record gained a field before any release, so its two golden files were written again.

The tick that was unclosed at the backup [needed more](office-replicas.md#what-a-restored-plant-repeats).
The repeated part must still cross the diode before the chain goes on.
Everything counted as new after more elections than a manifest listed, which was 16. It now lists 256,
and past that `new-lineage` says what it would risk and needs `--accept`.

## Warnings that hid a wrong default

| The manual said | What could happen | Now |
|---|---|---|
| "Weir removes every file" in the landing folder | A diode that also carries other programs' files lost them, after 10 s | Only files that are named or begin as Weir's are taken |
| `--update` writes the site "from these options" | Adding a host without repeating the rest dropped the landing folder and budget, and reset `node.data` | It refuses, and names the line |
| nothing | `--url o1:8086` sent the token without TLS | A URL needs its scheme |
| "`float` has four bytes", "a bare `numeric` keeps three decimals", "`~` matches the whole string" | In psql, `round(value::numeric, 5)` lost two digits and `key ~ 'bay=7'` found nothing, with no error | The PostgreSQL port rewrites these casts, and `~` before a string or parameter. `7/2` stays 3.5, which loses nothing |
| `wh` is the whole month "if `to_settle` is zero" | A register in kWh with decimals, billed without `scale`, came to 6 with nothing to settle: only readings that happened to be whole counted | The invoice counts `unreadable` intervals too, there 2,950. Refusing the query would let one bad reading stop all billing |
| "prefer the variable for the token" | Four examples put it on the command line | They use the variable |

## A second pass, from a fresh clone

The demo, the .deb (in private mount and network namespaces, without systemd), resend and export under TLS, InfluxDB's
command line and Python client, and an invoice for 300 uneven meters across the end of summer time all worked as
written. Requests just past the limits on samples, series, strings and body got 413 within 0.4 s and saved nothing;
those just inside arrived whole.

| What tripped | Cause | Now |
|---|---|---|
| A Swedish export's `158 149,722` needed `--decimal` | group marks could mix in one number, so it might be 158,149,722. Beside a `0.5` it was silently read so | a number keeps to its first group mark |
| A logger's fields were named `RN` and `Volts` | its row of units says `TS` under the time, and the lowest such row won | two such rows in a row ask for `--header-line` |
| A workbook or a `.gz` was told to name its encoding | | the message says to unpack or save as CSV |
| The 413 listed four limits | | it names the one that was passed, and the line |
| `make test` failed once in 257 | a test read the log's start as soon as the spans were copied, which comes first | it waits for both |
| FTP under TLS sent half its files | [failed uploads](outbox-pacing.md#ftp-was-slow-and-its-test-did-not-notice) | 14 a second |

The worst gap in time was `COPY` of 1.8M meter rows: 3.9 to 4.6 s, against 1.3 s for the same CSV over HTTP. The
spelling of a time was kept for a minute, which suits the benchmark's fast series and never a meter, and each row
escaped its names again. Keeping the day and the last name took three alternate runs from 2.4 to 3.2 s to 1.0 to 1.1,
with the same bytes.

InfluxDB 2's annotated CSV loads only with options, and keeps `_field` as a tag. It was left so.

## On bare hosts, with a tired operator

Each host was a minimal Debian 12 in namespaces of its own, with the package installed and the nodes running as `weir`.
The units ran in an emulated machine: start, kill, restart, reboot, a reset without shutdown, upgrade and removal lost
no sample. Earlier trials had run as one user who could write everything, which hid most of this.

| Mistake, or none | What happened | Now |
|---|---|---|
| A webhook on two nodes, as the manual advises | No chain's alarm, unless one of them came first by name. Metrics likewise | Every node reports. One notice for each alarm was not worth missing them all |
| The diode makes private files, or the landing folder is root's | `silent` with no hint; or live, with the folder filling. `weir check` said "sound" | An alarm, and `check` tries the outbox and landing folder |
| `weir backup` or `restore` as root | Folders that the nodes could not write. As `weir`, the backup could not read the site's authority | Root acts as the owner of the config, or of the backup's volume. Refusing root would have left the second problem |
| `init --update` with two hosts swapped | Accepted, though both machines would start on empty data folders at once | Refused, as is another `--source` |
| `node add` under a live node's name | Its address changed unseen, and after a restart the office waited for it | Refused; `node replace NAME NAME` moves an address |
| An outbox in `/home`, or data in `/var/tmp` | The units hid the first, and would have erased the second at each stop | They hide neither. systemd's exposure score went from 3.5 to 3.8 |
| A token used at once | Of 20, 4 were refused after `add` and 4 accepted after `revoke` | The command waits for the nodes that are up: 0 of 30 |
| A plant node replaced during a key rotation | Its folder came from the site folder, with only the revoked key | The rotation goes through the site folder |
| A register plotted in the console | Every label on the axis read `0,000,000`; small values all read `0` | The axis is as wide as its labels |
| An invoice run without the zone | A month in UTC | The examples name their zone |
| `weir override` | It advised emptying the missing peer, which may hold the only copy | It does not |

A plant restored from copies of its running nodes, taken 2 s apart, kept the corrections and the deletion made since.
One node's folder on two machines did no harm: the twin stayed gated.
