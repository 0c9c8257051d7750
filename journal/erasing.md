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
is overdue by a 32nd and 3 s shows that the settings are new. A typo made with the upgrade that erases
nothing yet cannot be told from an old setting, and passes. The same rule protects a restored backup.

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

A store cannot tell that its newest files are missing, so a backup notes how far it goes. The test removes or
damages each file in turn, and verifying must notice.

## Marks

Refusing a mark as soon as anything before it has expired would refuse every invoice at an office that expires
phasor data hourly. So a mark carries a hash of where expiry stood. If that has moved, the query must keep clear
of what is gone, by series and by time. Erased rows cannot say what times they had, and the greatest time ever
erased would be spoilt for good by one sample from a wrong clock. The bound is therefore the write time plus
26 hours, as for newest values.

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
