# What the office spends on a sample

The aim was half of fe9868f's CPU a sample in `bench/cost.py`: one chain of 150,000 samples/s into six nodes, with TLS, full repeats and
no queries. **It is met: 772, 735 and 657 ns against 1,633, 1,702 and 1,484**, which is 43 to 47%. Each pair ran side by side, on a 32-core
virtual machine at a load of 30 to 70, with every row checked. The new figures are of 3a76fd9, and include gains in the codec and in uploads.

## The roofline

I expected the rows to be the cost. By thread, in CPU-ns a sample over all six nodes, they were under a third of it:

| Work | 4dd3edd | Now | Floor, and why |
|---|---|---|---|
| Taking 320 Mbit/s of uploads, and verifying them | 340 | 300 | the budget sets the bytes |
| Peer messages and timers | 510 to 600 | 220 to 260 | 40: each file reaches two other nodes |
| Checking and syncing live spans | 190 | 70 | 45: 40 syncs a second |
| Taking the plant's seals | 155 | 40 | 30: each replica writes them once |
| Compaction | 90 | 55 | 45: one merge, and one check |
| Bundling | 76 | 0 | nobody reads |

The sum of the floors is about 460. **On this machine a message costs 0.2 to 0.3 ms at its two ends, whatever it says**: a TLS record,
two system calls, and a thread that wakes with cold caches. So one message a second costs as much as 1.5 ns on every sample, and the
300 reports a second cost more than all decoding.

## Each change

Three rounds. The builds of each table ran side by side. Other work landed between them, so the last column counts only the threads that the change touches.

| Build | Whole office, ns | Its own gain |
|---|---|---|
| 4dd3edd | 1,504, 1,386, 1,378 | |
| Reports go often only to those that act on them (73a122a) | 1,231, 1,115, 1,139 | 230 to 290 |
| One query counts for 10 s of bundling (70cb159) | 1,178, 1,062, 1,074 | 75 |
| A span is decoded only where it is made (87a3b77) | 921, 863, 891 | 100 for live spans, 90 to 120 for seals, 15 to 50 for compaction; 15 to 25 went back to the loop |

| Build | Whole office, ns | Its own gain |
|---|---|---|
| The above, and other work | 822, 818, 719 | |
| An idle directory's heartbeat every third tick (35a2f37), and calm trial reads every 3 s (e05b6ca); not timed apart | 785, 732, 661 | 28 to 34 |
| No snapshot for each span, and no walk through all files at a tick (884f7ae, 5d02098) | 772, 735, 657 | 10 to 25, which is near the noise |

The last row matters more than the benchmark shows, by reading. Its seals are a few seconds long and its history 12 minutes. At the default
budget a snapshot copies about 1,000 live spans, and after a year three timers each walked 8,000 files once or twice a second.

Lag did not suffer. `bench/main_job.py` with two chains for 130 s, once and side by side: p50 69 ms and p99 213 ms before, 71 and 160 after.
With its 30 queries a second the office went from 918 to 738 ns. That is a smaller share, since a node with clients gets every report, and bundles are made.

## Reports

| Option | Verdict |
|---|---|
| All to all, but more slowly | Queries would go to a frozen replica for 0.7 s instead of 0.3, and every move and command would take longer |
| Only when something changes | A position changes 14 times a second, and silence is how a dead node is known |
| **By what the receiver does with it** | [The paces](../docs/internals/office.md#reports). States and alarms go at once, and moving figures wait |

It sends 45 reports a second instead of 300. Three things keep the old pace, since they would otherwise cost time: a node that has
clients, any replica with a gap, and a replica that lives on pulls because the diode's node cannot reach it. The price is that a status's figures
may be 0.9 s old. And the first query after 10 idle seconds may go to a replica that froze up to 1 s ago, instead of 0.3 s; it then waits 1 s, as it did.

## Decoding

A sample was decoded three times as a live span, three times in its seal, and three times after each compaction. Decoding shows that
the rows have the checksum in the header. That is a property of the bytes, and the fingerprint shows that the bytes have not changed. So once is enough.

| Who decodes | Verdict |
|---|---|
| The node that takes the file, or one replica, which tells the others | Designed, and not built. It needs a new message, and a wait with a timeout |
| **The maker** | The plant's leader already does, before anything is sent. A catch-up has always relied on that |

A copier still compares the row checksum, notes and boundaries with its own spans. Names were the dearest part of a short seal, so the office
compares them only if the seal registers a series. A plant of one node, or of release 0.1.0, does not decode its live spans, so the office still does.
What is given up: if a newer office's decoder disagreed with a plant's encoder, a read or a compaction would now find that out, and not the arrival.

## 140 chains

`bench/idle_office.py`, cores on the median node, three alternating runs:

| | 4dd3edd | Now | Now, in ns a sample at full rate |
|---|---|---|---|
| 14 chains on 6 nodes | 0.015, 0.017, 0.020 | 0.007, 0.009, 0.010 | 26 |
| 140 chains on 60 nodes | 0.040, 0.042, 0.044 | 0.025, 0.028, 0.031 | 80 |

So what grows faster than the chains adds about 55 ns at 140, under a tenth of a loaded office's cost. **That is an estimate: no loaded office of that
size was run here.** Half of it is reports from all to all, and most of the rest is each node ranking and surveying all chains. Clients on every node would double the reports.

## Installing

In a catch-up of 1.3 GB at 900 Mbit/s, the install threads of three replicas took 4.1 CPU-s, or 0.13 cores a replica at 1 Gbit/s. That is 6% of
the office's work, against 20% for solving and 53% for the connections. Reading is about a seventh of it; the rest is spread over syncs, renames and names. `store_bench build` installs 20 MB
files at 1,715 MB/s, writing included. So installing is not the next limit, and nothing was changed.

## Not built

- **One sync for all of a node's chains.** Seven chains tick independently, 95 times a second in all. So at a millisecond a sync, few would share one unless they waited, which is lag.
- **A third replica that syncs late**, or no sync until a read asks. It would save 20 to 50 ns. But a failover would begin with a sync, and the status would show the wait as lag.
- **Not passing on a span's first echo**, which nearly always arrives before the report that says it is needless. About 15 ns, but it is also what mends a lost delivery soonest.
