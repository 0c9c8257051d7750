# A leader on a busy machine

## The problem

At [full size](where-the-time-goes.md), a site whose host withheld 28% of its time sent 87 MB/s in place of 122, though it was 30% idle.

Reading, mixing and uploading already ran on lanes of their own. What failed was the pacing. A file that is ready late is larger, since it carries the repeats of a longer time. The next one then waits behind it, and a file that waits was taken for a slow diode.
Each such file cut the rate by 7%, and by a fifth while it lasted.

## The options

| Option | |
|---|---|
| Count a queue only if all files of some interval are late | On a link that is 98% full, the queue of one stall takes seconds to drain, so all are |
| Judge each upload against a model of the wire at the declared rate | It finds only diodes that are less than half as fast as declared |
| Read the time withheld from the kernel | It misses slow syncs and a crowded machine, and does not say how long each pause is |
| **Measure how unevenly files become ready, and tolerate a queue of twice that** | Chosen. Such a queue is also what keeps the wire busy during the next pause |

Files may be larger by the same time. On a sound machine the measure is zero, and nothing changes.

| The leader is stopped for a third of the time, 20 ms at a time | Mbit/s, of 980 |
|---|---|
| Before | 887 |
| After | 963 |

Each is one run on real processes under TLS, on a machine that was crowded as well. `link_pacing relay 1 withheld` delays a third of all wake-ups in virtual time:

| Each by about | Share of a gigabit | Lag p99, s |
|---|---|---|
| nothing | 98% | 0.16 |
| 10 ms | 98% | 0.22 |
| 20 ms | 97% | 0.37 |
| 40 ms | 93% | 0.54 |
| 80 ms | 78% | 0.86 |

Beyond 40 ms, one upload at a time is the limit: its own delays outlast the file that is crossing. A second upload in flight would lift that.

## What a byte costs

A profile of a full gigabit had the full mixes at 18%, AES and SHA-256 at 28%, reads at 8%, and fresh pages and clearing at 8%.

- Packets' buffers are used again, so they are neither cleared nor faulted in. That 8% is now under 2%.
- A thin mix takes a seed whose factor for the old shard is one. That shard is then read straight into the packet.
- A third fewer mixes ([two sweeps](two-sweeps.md)).

Together they took `bench/leader.py` from 2.87 to 2.40 CPU-s a GB, with a window of 3 GB. Those are single runs on a crowded machine, where the old program had also given 2.33, so the gain is within the noise.

Not built: mapping the spans would save the reads, but a disk error would then end the process. Adding each shard to the next mixes as the sweep reads it would read the window once, but one source at a time into cold sums is bound by memory.
