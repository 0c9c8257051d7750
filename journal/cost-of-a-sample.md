# What keeps a sample from 900 and 550 ns

The aims for 0.4.0 were 900 CPU-ns a sample at the plant and 550 at the office, in `bench/cost.py`, with the checks of 0.3.0 kept.
Those are 0.69 and 0.66 of what 0.3.0 took on a quiet machine. **Both are missed: the cost is about what it was.**

0.3.0 and 84efd57e ran side by side, once, under `perf record`, with folders in memory and all rows checked. Compilers ran beside them, which inflates both alike.

| CPU-ns a sample | 0.3.0 | 84efd57e |
|---|---|---|
| Plant, three nodes | 1,681 | 1,703 |
| Office, six nodes | 1,127 | 1,138 |
| The link, Mbit/s | 316 | 192 |

We expected the cost to fall with the link's bytes, which fell by 39%. The profiles show why it did not. The office's is of a second run, which took 1,114 ns.

| Share of the plant's time | 0.3.0 | 84efd57e |
|---|---|---|
| Connections: writes and replication | 27% | 28% |
| Signing and uploading files | 26% | 22% |
| Cutting spans and coding them | 14% | 15% |
| The loop | 11% | 11% |
| Encoding and sealing | 15% | 13% |
| The log and the manifest | 3% | 7% |

| Share of the office's time | 0.3.0 | 84efd57e |
|---|---|---|
| Connections: uploads and peers | 42% | 34% |
| The loop | 20% | 25% |
| Live spans | 10% | 13% |
| Verifying, solving and keeping the window | 10% | 8% |
| Compaction | 8% | 8% |

- **The new code sends fewer bytes, and computes more for each.** A mix is a sum over the whole window, where the old code mostly sent plain bytes. So coding costs the same.
- **Much of the cost goes by the file and the message, and not by the byte.** There are still 14 files a second. The kernel takes 38% at the plant and 30% at the office,
  and its largest entries are those that wake another thread. TLS takes another 10% and 14%.
- **The new features spend what was saved:** the manifest at the plant, and a kept window and a busier loop at the office.

## What stops it

Weir's own code is 33% of the plant's time and 37% of the office's. The aims need 31% and 34% less, so nearly all of that code's time would have to go.
Its largest function is the vector loop that adds up mixes, with 5.6% at the plant. At the office none has over 1.2%.

What is left is to wake fewer threads and send fewer files and messages. That means a longer tick, which adds to lag, or parsing and replication on the loop's own thread,
which lets one large request delay all others. Neither was built: the whole gain would be about 0.1 cores for each substation of 150,000 samples/s, summed over nine machines.

## A whole round of compaction

The runs above lasted 20 s. The office compacts and sums up each 64 seals in two bursts, so such a run catches all, part or none of one: three gave 858, 1,622 and 1,200 ns.
`bench/cost.py` now measures for 64 seals, or 768 s. The aims were set from short runs, and 0.3.0 too costs the office more over a whole round.

0.3.0 and 4d5cd1a4 ran side by side for such a round, once, on a busy machine and under `perf record -e cpu-clock -F 250`. The plant took 1,557 and 1,524 ns, and the office 1,037 and 1,132.
The samples cover 90% of 4d5cd1a4's time at the plant and 87% at the office, and 96% of 0.3.0's.

| Share of the samples, by thread | 0.3.0 | 4d5cd1a4 |
|---|---|---|
| **Plant:** cutting spans and coding them | 23% | 24% |
| Connections | 19% | 24% |
| Signing and uploading | 24% | 20% |
| Encoding and sealing | 18% | 17% |
| The loop | 8% | 8% |
| **Office:** connections | 40% | 32% |
| The loop | 14% | 18% |
| Compaction | 17% | 16% |
| Live spans | 10% | 10% |
| Rollups | none | 8% |
| Verifying and solving | 8% | 7% |

Rollups are about the whole of the office's rise. The kernel, TLS and the C library take 52% at each site.
Weir's largest function is the sum of mixes at the plant, with 9%, and a decoding loop at the office, with 3%.

## Why the main job got dearer

`bench/main_job.py` has nothing to repeat yet, so the new code's smaller link saves nothing there. Both builds ran it side by side with four substations, once, on a busy machine.
These are the sampled CPU-ns a sample, over 30 s.

| | Plant, 0.3.0 | 4d5cd1a4 | Office, 0.3.0 | 4d5cd1a4 |
|---|---|---|---|---|
| All | 893 | 969 | 946 | 1,149 |
| Coding messages, which are now [tagged](tagged-records.md) | 5 | 17 | 13 | 41 |
| `poll` and `recv`. A connection now polls first, so that it can [give up its thread](crowds.md) | 47 | 57 | 79 | 103 |
| `malloc` and `free` | 47 | 57 | 61 | 79 |
| Signatures, now also [one for each span](span-proofs.md) | 4 | 23 | 9 | 8 |

We had hoped for one cause, and there is none: no row has grown by over 3% of its site's total. By thread, the office's connections took 121 ns more, its loop 22, and its SQL workers 19.
Each row is the price of a feature, so all were left. 6d7247b2 ended one waste, a copy of each live span byte by byte. Its gain was not measured by itself.
