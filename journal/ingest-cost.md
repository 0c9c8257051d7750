# Ingest per CPU-second: why it is not twice VictoriaMetrics

## The problem

On a saturated machine three plant nodes made about 1.9 times VictoriaMetrics' samples a CPU-second,
which looked like a near miss. On a quiet one (c3e582b) the ratio was 1.45 for `mixed` (1.41 against
0.97) and 1.7 for `narrow` (1.24 against 0.72): contention had hurt the peer more than it hurt us.
Twice needs over a quarter of the time gone. The other way round, the missed peak and most of the
missed acknowledgement times had been the machine's doing.

By thread: encoding live spans 28%, sealing 25%, HTTP and parsing 18%, the loop 12%, the log 7%, peer
links 4%, the outbox 4%. The kernel has a quarter of all that, and no function has 5%.

## What was tried

On a busy machine, `mixed`, one run each. Shares are of all three nodes' samples in `perf`.

| Change | Result | Kept |
|---|---|---|
| A cheap live encoding within the format, on all nodes: raw floats, one predictor, no zstd | Encoding fell from 25% to 21%, sealing rose from 23% to 27%. 1.17M samples a CPU-second against 1.25, and 393 MB a node against 276 | no |
| Sort row numbers and gather, instead of scattering four columns | Slightly cheaper for live spans, dearer for the merge, which must first join its inputs | no |
| Blocks of up to 8,192 rows in large ticks | zstd fell from 6.2% to 5.5%; too little to change a span's bytes for | no |
| A constant seed for the row hash; local column pointers when applying a batch | nothing | no |
| Move late rows home instead of sorting their series | ordering by time fell by about 1% of the total | yes |
| Inline the float parser; find a block's end by search; a fixed-size copy in `ByteReader` | under 1% each | yes |

The cheap encoding was the favourite, meant for nodes that are not sending. The guess was that choosing
models and zstd were most of a live span's cost. They are not: sorting, the row checksum and moving
the bits remain, and the seal has more bytes to read back.

What was kept (edfb406), on the quiet machine: `mixed` made 1.48 and 1.47, against 1.31 for the old
build run just before the second, and 1.41 in an earlier sitting. `narrow` made 1.21 and 1.23 against
1.24 in the earlier sitting. So it is 4 to 12% for one shape and nothing for the other, from fewer
than three alternating pairs: the output of the first rounds was lost. The `peak` figure in
docs/performance.md, and `single` with the disk to itself, are from c3e582b.

## What is left

Tuning will not find a quarter. Followers that copy each sealed span from the leader, and encode
nothing, would save about 35% by the profile. That was not built: today each node derives its own
spans and row checksums from the log, so one node's bad memory cannot reach all three copies. It would
also make a new leader encode up to a minute of samples before it could send. At a substation's real
load a node uses 0.15 cores, so the independence is worth more than the ratio.
