# Where the time goes: the main job at full size

The main job is to make 14 chains current after eight hours in which nothing crossed, and no plant was told. On one machine, at a 25th of the
rate and the link, that took 88 s, which is near the limit. **At full size, on separate machines, release 0.4.1 took 201 s. The limit is 79 s.**
So the small run had hidden the real bottleneck, and each large change is now followed by a full-size run with `bench/fleet.py`, whose table goes here.

## The set-up, and the limit

Each of 14 substations has a backlog of 9.55 GB, and goes on writing 150,000 samples/s. Its gigabit link loses 0.2% of files, in bursts of five.
The settings are `budget.catch_up=fastest` and `link.share=0.98`, under TLS.

A site is one virtual machine of 8 cores, with three plant nodes whose data is in memory, the relay, and a gateway whose cache is on disk.
The office is 21 such machines, because each has only 24 GB of disk, which holds two replicas. They stand for six servers of 28 cores.
Their network is a tunnel that runs on their own cores, with a round trip of 3 ms.

The limit is one backlog divided by what a link carries beside the live data: 9.55 GB at 121 MB/s, or 79 s. Nothing else need be slower.
Two copies of 14 backlogs in that time are 161 MB/s for each office machine. Such machines were measured to take 250 to 311 MB/s of bare TCP
while they sent as much, and to write 340 to 400 MB/s.

## Release 0.4.1 (25ec46c1)

This is one run. All 61.0 billion rows were compared, and were equal.

| Seconds until | Half of the chains | 90% | The last | One chain alone |
|---|---|---|---|---|
| half of the backlog is solved | 75 | 85 | 98 | 80 |
| 99% is solved | 88 | 100 | 132 | 95 |
| 99% has left the gateway | 116 | 165 | 195 | 102 |
| queries see a tenth | 94 | 105 | 138 | 97 |
| **the chain is current** | **121** | **172** | **201** | 105.5 |
| the third replica has it | 156 | 226 | 226 | 156 |

The long tail, from the 90% to the last, is 29 s. The machines' time up to the 90%, as means:

| | Weir computes | Sending, and other programs | Waiting for a disk | Withheld by the host | Idle | Network, MB/s | Disk, MB/s |
|---|---|---|---|---|---|---|---|
| Sites | 21% | 4% | 0% | 7%, at most 29 | **68%** | 61 out | 85 |
| Office | 12% | 10% | 0% | 9%, at most 34 | **69%** | 105 in, 72 out | 107 |

| 7,432 queries meanwhile | Median, ms | Slowest 1%, ms | Refused |
|---|---|---|---|
| Short, with `source` | 22 | 249 | 6 of 4,450 |
| Short, without | 76 | 8,430 | 30 of 728 |
| A dashboard's three panels | 28 to 44 | 309 to 1,153 | 2 of 2,254 |

| Cost, with live data and readers | CPU-s a GB | Bytes written for each |
|---|---|---|
| Gateway, until the 90% | 13.3 | 2.7 |
| Office, until the 90% | 26.1 | 2.9 |
| Office, from then until 300 s, while it compacted and made rollups | 36.4 | 1.2 |

Once a chain was current, its lag had a median of 0.19 s and a p99 of 1.0 s.

**The machines mostly waited**, so the cure is in how they coordinate.

1. They first waited for the solver. When a link had brought a backlog's worth of bytes, at 80 s, its gateway had solved only 45 to 71%.
   The rest came out in a rush at the end, and until then the office's network stood half idle.
2. They then waited for one path. A backlog went to one office node, and from there to one more. While over 0.3 GB waited, it moved at 216 to
   349 MB/s for four chains, at 101 to 141 for eight, and at 57 and 64 for the last two.
3. Queries waited for replicas to agree. With no node down, four chains were unreadable, one for 50 s, because their three replicas stood at three positions.

**The last chains were last because of slower machines**, which the design waits for. Two replicas of the chain that took 172 s had 34% and 24% of
their time withheld. The site that took 201 s had 28% withheld. Its link then carried 87 MB/s in place of 122, and its gateway sent 57 MB/s to three
sound replicas, though the machine was still 30% idle. So its steps waited for each other.

Pausing processes on one machine did not show this tail. With two office nodes and a leader stopped for 30 ms in every 100, four chains healed two hours in 23 s, for a bound of 19.

Six office machines at a quarter of the rate and link, without gateways, took 94, 104 and 106 s for half, 90% and the last.

## What follows from it

| Wait | Change |
|---|---|
| The rush | a schedule that lets the gateway solve most of a backlog as it comes |
| A slowed site | a pipeline at each end of the diode |
| One path | one transfer that uses several paths and holders, and moves a slow one's work |
| Replicas at three positions | a record of what the office shows, so that a read waits for no chain |

## After the two sweeps, the pipelines and the one transfer

The question for separate machines: do these three changes end the rush and the one slow path at full size, where hosts withhold time and ports are short? One machine cannot hold the 134 GB three times, and did not show the tail before.
The set-up must be the same as above, to compare.
