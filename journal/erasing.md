# Nothing is erased by accident

Three ways to lose stored rows were open in the first release.

## A mistyped retention

`weir init --update` gives every node the same typo, so the vote of two in three stopped nothing: 25M
rows became 4M in a minute. The cause is that a store did not know what its retention had been.

It now keeps the setting in force in a file, with a version, and replicas pass that along in their
reports. A setting that may shorten any series' life waits for `weir retention --confirm`.

| Option | Why not |
|---|---|
| Wait only if the change would erase something now | `2h` on a chain that is an hour old passes, and erases from then on |
| Keep only what was last confirmed | After a lengthening, which needs no confirming, a typo back to the old value would pass. So a lengthening is recorded too |
| Each node votes for what it has accepted | An emptied node accepts the typo. Two replacements, months apart, make a majority |
| Keep it in the office's directory and the plant's registers | Two mechanisms, and a new format for one. The audit event goes to those logs, and comes first |
| Ask at every upgrade | Fourteen plants with the default 30 days would all alarm, and stop expiring |

For a store without the file, the spans are the evidence. Expiry runs at most a 64th late, so a file that
is overdue by a 32nd and 3 s shows that the settings are new. The same rule protects a restored backup.

At first, settings that were not overdue passed. So `12d` typed as `12s` with the upgrade of a young chain erased it
twelve seconds later, without a word. Nothing can tell such a typo from the old setting, so a length now counts only
if the files show it at work: a file as old as that has been thinned, or has expired. Any other length is for ever until
it is confirmed. The objection to asking at every upgrade was the alarms, so this one is raised only when a row is due. A site
that has been expiring is not asked at all. A typo within a file's length of the old setting, a seventh at most, still passes.

Whether a change shortens is decided on the patterns' text, not on the series that exist. It errs toward
asking, and costs nothing at a million series.

Other settings that erase: a plant keeps what the link needs beyond its retention, so a shorter
`budget.outage` could erase rows. The retention that is voted on is now at least the budget. A smaller
`office.held_max` drops only spans that no query has seen.

## The backup was a mirror

A backup is a store's folder, which makes an interrupted one valid, and a store has no holes. Keeping
expired files is trivial until the store has erased something that the backup never had. Refusing to go on would
stop every later backup, so the older part moves to a folder that is a backup of its own. The same is done
for the few files that a thinned, compacted file would replace. Cutting that file at the backup's end
instead would have needed a new kind of merge.

That still mixed two times. If a rule erased a correction before any backup had it, the backup kept the old value beside all later
history, and a restore showed it as final. Which rows the missed ones corrected cannot be known, so all older rows that the store has erased
go to a folder of their own, which ends before the missed stretch and is right as of then. Beginning the backup again would have been simpler, but a
weekly backup under a rule of three days would then copy ten years of meters every week.

The order matters too. `--prune` wrote the thinned files first and dropped the expired ones last, so an interruption left the same mixture. And a
replica may get a thinned file from a peer before it has thinned the older ones; it now writes no backup until it has.
A test cuts the power at every step of both kinds of run.

A store cannot tell that its newest files are missing, so a backup notes how far it goes. The test removes or
damages each file in turn, and verifying must notice.

## Marks

Refusing a mark as soon as anything before it has expired would refuse every invoice at an office that expires
phasor data hourly. So a mark carries a hash of where expiry stood. If that has moved, the query must keep clear
of what is gone, by series and by time. Erased rows cannot say what times they had, and the greatest time ever
erased would be spoilt for good by one sample from a wrong clock. The bound is therefore the write time plus
26 hours, as for newest values.

That missed a forecast, or a wrong clock's sample, once it was erased: the query gave no rows instead of a refusal.

| Option | Why not, or why |
|---|---|
| Put the greatest lead of any stored sample in the mark | No format changes. But one device that thinks it is 2036 would void every invoice's mark at the next expiry |
| Find the series with such samples when the mark is taken | With such a device, that reads the index of every file |
| Keep the samples until their time has come | A file could not expire, and an erased correction would bring the old value back |
| **Note each series' first and last such time as the rows are erased** | Chosen. It goes in the ledger, or in the thinned file, so peers and backups get it with the rest |

Only the last was built. The bound also goes by the plant's present clock less the rows' age, if that is later, so a clock that
stood in 1970 for a while hides nothing.

The check itself guessed what each kind of scan would read, and guessed wrong three ways. It overlooked the `quality` field, and the samples
from which `trend` learns its hold. And it took an invoice to read all of history, so every invoice was refused once any of a meter's rows had
expired. The snapshot now checks each read that is really made.

## Merges were not read back

A merge checked the rows that it read, and nothing checked what it wrote. Each node now decodes the file
before naming it, since from then on a restart removes the inputs. The inputs' row checksums add up, so
they need not be read again, and one decode is the least that can catch an encoder's bug.

To prove it, the block encoder was made to flip one bit of one value in each block, after the row checksum had been
taken. 5,000 integers went through a demo of real processes:

| Bug in | Check | Their sum on the three replicas (true: 670,000) | Alarm |
|---|---|---|---|
| compaction | off | 7,881,299,348,568,368 on all three | none |
| compaction | on | 670,000 | `merge_wrong` at the office |
| sealing | on | 670,000, and at the plant | `merge_wrong` on both sides |

`merge_job_test.cc` keeps this for sealing, compaction and thinning, with a file whose bytes pass every checksum.

| CPU-ns a row, `store_bench` at 150,000 samples/s, three runs | Merging | Checking |
|---|---|---|
| Sealing 800 live spans, 9M rows | 83, 86, 77 | 14, 15, 15 |
| Compacting 8 seals, 72M rows | 53, 54, 50 | 17, 18, 13 |

Bundles are not checked. They replace nothing, and a seal that is made from one checks its rows.
