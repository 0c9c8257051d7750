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
