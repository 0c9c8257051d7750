# From the diode to the replicas

## The problem

On six office machines, release 0.1 missed its catch-up budget, and said nothing. The node that took a file sent three copies
from memory, and dropped the newest packets at 96 MiB a peer. A dropped shard costs a whole turn, since nothing can be asked for
again. We reproduced it with a blind outage of 2 hours and a budget of 150 s: 128 to 173 s, 3 of 14 chains late, 10.5 GB dropped,
and no alarm.

All runs here are `bench/fleet.py catch-up`: 14 one-node plants on VMs of 4 cores, six office VMs of 8 cores, TLS, 0.2% loss in
bursts of 5, and every row checked unless said. A *fleet* is one such set of machines.

## The limit

`bench/machine_limits.py` gave 162 to 389 MB/s into an office machine when all send, and about 265 in the middle. The network is
tunnelled through the machine's own cores, so sending slows receiving, and one machine of each six is much slower than the rest.
Disks wrote 190 to 270 MB/s where they had never been written, and 1.2 to 1.7 GB/s after.

| At 29 MB/s a link | Into the mean node | Into a node with three diodes |
|---|---|---|
| the diodes alone | 68 MB/s | 87 |
| and a second copy | 135 | 145 |
| and a third | 203 | 203 |
| five nodes, with all copies that are left | 203 | up to 260 |

So two copies fit anywhere, three fit on most machines, and nothing is to spare once a node is lost. At 95% of 1 Gbit/s the diodes
alone are 1,660 MB/s, which is all that six such machines can take. No design of ours can pass that.

## What was built

**A queue that spills.** Wanted packets wait until each replica has taken them, in memory up to 256 MiB and then on the disk. The
issue's first answer wrote every packet to the disk. Spilling only the excess means that an office with room writes nothing extra: one fleet
spilled 0 bytes in a whole catch-up, and those with a slow machine 7 GB of 30.

**Receipts with a learnt patience.** The old fixed 5 s would have sent everything twice on a slow network, just when that hurts. The
wait is now four times the slowest recent receipt, and doubles at each silence.

**Two decoders, not one.** The cheapest design solves packets on the landing node alone, and lets the others copy finished spans: no
parity and no XOR crosses the office. We did not build it. Up to 45% of a turn is unsolved at once, and would die with that node.
A node lost a third of the way in would then cost a third of a turn, or 1.33 times in all.

**One write.** A shard goes to its place in the file that will be the span. The store takes that file by a hard link, and the
receiver keeps its own name for it until the plant stops repeating it. So the window needs no code in compaction or retention,
and costs no disk until they have run. Only packets that must wait unsolved are written twice: about 40% in a full catch-up.

**The span's own checksum as its name.** Version 1 labels had a hash that took a read of the whole file. To cancel a term, a replica must know that
its file is the plant's. A span's last 8 bytes already vouch for all of it, so labels now carry those.

We thought of dropping the SHA-256 of each packet for a cheap checksum, and signing only the span. That saves about 100 ns a sample at the plant. But
whoever can add files to the diode could then spoil a span in every turn, so it stays.

**Wanting old bytes only with a gap.** A replica that lacks part of the window could fetch it at once from the repeats. That would be a full catch-up for
every replica at each upgrade, and a bug would cost 30 MB/s for ever. It wants them only while it has a gap.

## The third copy

| Design | Slowest chain, 2 h | With a node destroyed a third of the way in |
|---|---|---|
| release 0.1 | 173 s, 10.5 GB dropped | not run |
| queue, and all three fed alike (9c02df3) | 117 s, 19 MB dropped on a full disk | not run |
| the third sits out, and copies spans afterward (1a25997) | 150 s (rows not checked) | 184 s |
| all three fed, and the last gives way (4be2a80) | see below | 224 s in a first form, on full disks |

These are single runs on one fleet, with one machine replaced between some of them. The second row also has the overlay, whose turn is about 12%
shorter, and replicas on the landing nodes, so it is not the queue's gain alone. That was not measured on separate machines.

**Sitting out was our first choice, and lost.** By the table above it should have been the safe one. We learnt otherwise from a bug: in the first run
no replica sat out, and that run was the quicker. Two reasons:

- With three fed, the quickest two make the majority, so a slow machine delays nobody. With a fixed second, one chain in 14 waited for it.
- Under the overlay, two thirds of the spans are finished in the last fifth of a turn. A replica that only copies spans leaves the network idle, and then
  needs it all at once. That is worst just when it steps in for a lost node.

Now all three are fed. Only when packets queue does the replica furthest behind give way, and only to one that a majority waits for. That rule has no state: each
node works it out from the reports. Its first form forgot that a third copy may also be *copying*, as it does once a full disk has cost it its queue.
Three such copies then competed with needed ones on the slowest machine, for the 224 s above. `ThirdCopy` holds those back too.

Two hours of 14 chains did not leave these disks room for a queue, so the runs below have 90 minutes and a budget of 112 s.

## Results

At 4be2a80, on three fleets at once. Seconds until the slowest of 14 chains was current:

| Case | Fleet 1 | Fleet 2 | Fleet 3 |
|---|---|---|---|
| slowest machine's network, MB/s | 162 | 258 | 221 |
| 231 Mbit/s a link | 87 | 87 | 88 |
| the last third copy | 137 | 88 | 130 |
| a node with three diodes destroyed, under dashboards and billing scans; its diodes all turn to the next node | 277 | 87 | 163 |
| the same, but each diode turns to another node | 110 | 87 | 119 |

Nothing was dropped and no chain halted in any of them. A 15th chain that had no outage kept a lag p99 of 0.33 to 0.58 s.

We had not thought about where diodes fall back to. With six on one machine, its network lost 5 to 20% of their files before Weir saw them. The manual now says
to spread them, and the benchmark does. Losing a node then costs nothing on the even fleet, and 26 and 35% on the others, against a target of 25%.

Nearer the link's limit, one run each:

| Case | Backlog's time on the link | Slowest chain | |
|---|---|---|---|
| 14 chains, 95% of 330 Mbit/s, 1.8 GB each | 44 s | 85 s | 11 chains within 61 s |
| the same with random values, 8.6 B a sample | 45 s | 78 s | the plan's own turn is 75 s |
| 14 chains, 95% of 1 Gbit/s, 2.3 GB each (1a25997) | 19 s | over 195 s | up to 70% of the files never reached the office. Stopped, rows not checked |
| one chain, 95% of 1 Gbit/s, 13.5 GB | 108 s | over 264 s | stopped, rows not checked |

The last row is the office's own miss. The landing replica kept up, but the second took packets far more slowly than they came. The queue then filled the landing
node's disk and was given up, and the second fell back on copying spans. We suspected the single connection to each peer: under load, `ss` showed 20 to 60 MB/s for
one on this network. [Full links](full-links.md) takes it from there.

**Three times the size.** 42 chains into 18 nodes, with one destroyed half way, were current after 81 to 110 s, and 39 of them within 88 s. Nothing was dropped, and
35.4 billion samples were equal. The median node used 1.8 cores, as with six. The current chain's lag p99 was 0.23 s. What gives first is again the slowest machine's network.
This was one run, and 140 chains were not run.

**The time left** is within 5% while the link is the limit, until the last second or two: once the stated time has passed, it jumps to about 15 s. It is far off for
a chain that waits for a slow node, and worst when the third copy changes. The worst error of the median chain was 12 to 29% in the plain runs, and 34 to 79% in most with a node lost.
[It has since been rebuilt](time-left.md), and [three faults at the bounds](no-room.md) have been mended.

## What went wrong on the way

- The benchmark's lag probe went on asking the destroyed node, and reported a p99 of 8.7 s. It now asks the others, as a client with a list would.
- The simulated disk let `truncate` grow a file on a full disk. Setting aside a span's space that way made four tests of full disks pass through.
- A replica that had never heard its plant counted as catching up. That was the bug above.
