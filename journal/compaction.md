# Compacting once

Three replicas merged the same files to the same rows. Merging costs about 52 CPU-ns a row and
[checking the result](erasing.md#merges-were-not-read-back) 16. A copy costs about 5 at 2 bytes a row. So for
each level, three replicas alone should spend 3 × 68 = 204, and with one merging 68 + 2 × 21 = 110.

The node whose name gives the lowest hash with the source's now merges. The others ask it each second for the file
of the run that is due, and decode that against their own inputs, exactly as they would their own result. So no trust
is added. They merge alone for 10 minutes if it fails, or has not delivered in 10.

Real processes, one chain at 150,000 samples/s for 80 s, all rows checked, alternately. The budget was small, so
that two levels were compacted in that time. Its seals are short and mostly names, which makes each sample about six
times dearer than at the default budget: trust the ratio. CPU-ns a sample, all office nodes summed:

| | Compaction and copying, three runs | The whole office |
|---|---|---|
| Each alone (`45ca261`, or `share_compaction = false`) | 864, 729, 815 | 2,402, 2,026, 2,409 |
| One merges | 410, 404, 436 | 1,877, 1,934, 2,082 |

The copiers have [since stopped decoding](office-cost.md#decoding).

That is half, as predicted. It costs the network two more copies of a chain for each level: 1.2 MB/s a chain at two
levels and 2 bytes a sample, in bursts. It has a pull of its own, so a gap never waits behind a large file.
