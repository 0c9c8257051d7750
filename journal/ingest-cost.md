# Ingest per CPU-second: followers check instead of encoding

## The problem

On a saturated machine three plant nodes made about 1.9 times VictoriaMetrics' samples a CPU-second,
which looked like a near miss. On a quiet one (c3e582b) the ratio was 1.45 for `mixed` (1.41 against
0.97) and 1.7 for `narrow` (1.24 against 0.72): contention had hurt the peer more than it hurt us.
Twice needs over a quarter of the time gone. The other way round, the missed peak and most of the
missed acknowledgement times had been the machine's doing.

By thread: encoding live spans 28%, sealing 25%, HTTP and parsing 18%, the loop 12%, the log 7%, peer
links 4%, the outbox 4%. The kernel has a quarter of all that, and no function has 5%.

## Tuning, which was not enough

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
release-0.1-figures.md, and `single` with the disk to itself, are from c3e582b.

## The design: check the leader's spans

Each of three nodes encoded every sample twice. The objections to copying had been that one node's bad
memory would reach all three copies, and that a new leader would have a minute to encode before it could
send. Both fall away if followers copy the *live* spans too, and check all that they copy. Only the
first of these options was built; the others were ruled out on the profile's figures (quiet, about
63 ns a sample for a live span, 57 for its seal and 20 for verifying either, of 680 in all).

| Option | Saves, estimated | Why, or why not |
|---|---|---|
| **Copy both kinds; decode each in full against the node's own rows** | 135 ns | The store holds what it always did, so reads, memory and elections are unchanged, and encoding remains as the fallback |
| Seal once, straight from the log's entries | 125 ns | Keeps a minute of entries in memory, and a read or an election first encodes all of it: 0.6 s at a substation's load, 2.5 s with a full seal |
| Copy only sealed spans, and keep just a checksum meanwhile | 185 ns | The same wait, plus a way to read the log again |
| Copy both, but compare only a live span's header | 175 ns | A fault between the leader's checksum and its encoding would give wrong reads on all three nodes, and then none could seal |

A live span is pushed, since it is wanted within milliseconds and its loss costs only an encoding. A
sealed one is pulled through the exchange that repairs and catch-ups already use.

**The first build was slower than none**: 0.87 and 0.89M samples a CPU-second against 1.15, on a busy
machine. The row checksum numbers the rows that share a series and a time, and to find those among
unsorted rows it had a bit filter in front of a hash map. The two took a third of all the time; why so
many rows passed the filter was not found out. The copy is sorted, though, and verifying it names
exactly those rows. Believing it is safe: if it hides a rewrite, the follower hashes two rows with one
number, which no sound span does, and the sums differ. The follower's own pass fell from 32% to 1.5%.

## What else

| Change | Result | Kept |
|---|---|---|
| Floats that are exact as float32 take 4 bytes in the log | 9.7 to 7.3 bytes a sample, each of which is copied, hashed, sent and synced three times | yes |
| Ticks of at most 2 MiB instead of 4 | A larger tick's columns pass the allocator's 4 MiB threshold. The loops' page faults fell from 496,000 to 181,000, and their time from 3.5 s to 2.9 s | yes |
| `-O3` for the module; no `optional` from the series finder | applying 6.4 to about 6.0 ns a sample; parsing within the noise | yes |
| Digits read eight at a time without branches, ahead of fast_float | 43 to 46 ns a sample against 46.5: not worth a float parser of our own | no |
| Names compared inline instead of by `memcmp` | nothing | no |

A busy machine misleads about the parser: the same binary took 46 ns a sample in one minute and 80 in
the next.

With the design and the first and third of these (a1a76ac), three runs on a machine of their own gave
2.35, 2.63 and 2.76 times VictoriaMetrics for `mixed`, 2.47 to 2.51 for `narrow` and 2.51 to 2.67 for
`gzip`. The lowest ratio of each came from the quietest run. The later runs in release-0.1-figures.md, at
735eee6, have one ratio of 1.7: the host was contended, and the systems run one after another, so a
burst can hit one alone. Their one quiet run agrees with the quiet one here, 2.4 to 2.7.

## Why short runs missed the acknowledgement target

`single` and `wide` ran for 15 s on an empty plant, so their slowest hundredth was the first second or
two, in which every series is new. On a busy machine `single` had a p99 of 23.6 ms in its first 2 s and
9.8 ms afterwards, when a bare sync's was 8.0; `wide` had 131 ms and then 21. A new name was looked up
three times on the loop, at a cache miss or two each: for the series limit, to add it, and when its span
was applied. The first is now skipped far from the limit, and the last is a comparison. That gained no more
than the noise (a p99 of 78 and 79 ms in `wide`'s first 3 s, against 102 and 76). The rest of the tail
is the disk's: the three runs of which one missed shared it with another case, and a bare sync's p99 was
4.1 to 7.9 ms. With the disk to itself, where that was 1.4 to 3.0 ms, `single` gave 7.1, 8.1 and 8.2.

## Under faults

Seeds 730,000 to 739,999 of the simulator at 9f676ba: 3 failed, and 5 with the copying switched off.
All concern forks, eviction, expiry or the office's lag. `bench/crowd.py noise` on four cores took
followers to about 500 MB, and to 750 to 790 MB without the copying; `bench/failover.py` did not change.

## What is left

Verifying is now the largest part of a follower's time. About a tenth of the measured time is the idle
plant, which sends its carousels while the benchmark waits for the last seal. The log's syncs append to
a growing file, so each also writes an inode; segments that were used again would spare that.

## Bugs found

- `weir generate --url -` had been refused since addresses were checked for a scheme, so the benchmark
  could not run at all.
