# The receiving pipeline

## The problem

One lane hashed, wrote and solved a chain. A diode could not wait for that, so an upload that was not finished within 5 ms was written whole to `deferred/` and then answered. On a full link that was nearly each one: 18% of a gateway's processor time, and 1.1 bytes written for each.
A solver that lagged also took every mix with an unknown shard, even for a column that it could already solve. So overload made more work.

## The design

[The manual](../docs/internals/gateway.md#the-way-of-a-packet) has the stages. Commit 47bc61ad has the pipeline, 83d8f0cb the new loop for products, and e5baa14b the buffers.

| Choice | In place of | Because |
|---|---|---|
| One intake lane owns the state, and hashes and writes | hashing and writing on several lanes | each packet's test then sees the last one's effect, and nothing has to be reserved. That lane takes about 2.5 CPU-s a GB, or a third of a core on a full gigabit. A link of 10 Gbit/s would need the split |
| Jobs go to lanes, and come back to that one | a mutex, or threads that the solver starts | the simulator then interleaves them |
| Jobs get open files | paths, or pins that forbid dropping | a dropped file has no name, so a late write harms nothing. Only finishing waits for writers |
| The rank is tested when a packet comes for a column that is awake or busy | keeping a set of promised bytes | it has no state that a failed job could leave wrong, and a solver that keeps up never pays for it |
| A whole upload is kept only after 150 ms without progress | never keeping one | a diode that sends one file at a time would stop its live spans at a hung disk |
| Syncs run in the background | a sync before each answer | such a diode would lose the sync's time from its link |

A sync in the background has a trap. The kernel reports a lost write once, and an office's replica links the same file and trusts its own sync. So a span whose sync has failed, or is still under way, is finished as a copy.

## Measurements

All ran on a machine of 32 cores that other work kept at a load of 50 to 180, where the same run scatters by about 0.7 CPU-s a GB. None was made on a quiet machine, or at full size. The backlog had 0.91 GB, with 18% mixes, and all rows were equal.

    bench/outage.py --fastest --set link.share=0.98 --plant-nodes 1 --incompressible --rate 40000 --outage 2700 --running 10 --office 1 --gateways 1

| For the backlog | 0.4.1 | Now | Aim |
|---|---|---|---|
| Gateway, CPU-s a GB, side by side | 6.6, 9.5, 7.0 | 6.6, 7.0, 6.0 | 5: **missed** |
| Gateway, bytes written and read for each | 2.6 to 3.1; 3.3 to 3.7 | 1.4 to 1.5; 2.9 to 3.1 | |
| An office node without a gateway, CPU-s a GB | 7.0, 8.7 | 6.1, 5.0 | |
| Its bytes written | 2.7 | 1.5 | 1.55 |
| Its bytes read | 5.1 | 4.1 | 2.8: **missed** |
| A gateway that is stopped for 30 ms in each 90: the link's Mbit/s | 984, 934 | 997, 1,002 | full |
| Its CPU-s a GB | 8.6, 9.2 | 6.2, 6.3 | |
| Three links into two cores (`--substations 3 --outage 1100`): current after, s | 11.9, 17.8 | 9.4, 12.3 | |
| Bytes wanted there, for each | 1.36, 1.40 | 1.12, 1.10 | |

At a load of 180, the link carried 880 to 929 Mbit/s beside 908 to 951 for 0.4.1, which answered sooner and then did the work twice.

With the sender's two sweeps (6491f98b), the chain was current after 8.2 to 8.5 s, for a bound of 7.4. The gateway took 6.0 and 6.9 CPU-s a GB, and read 3.6 bytes for each. An office node without one, in a single run, wrote 1.6 and read 4.9.
So that schedule costs the solver about 0.7 more bytes read. We did not trace why.

Each change by itself, switched off in two runs beside the whole:

| Change | Gain |
|---|---|
| No copy of the upload | 1.1 to 1.2 bytes written. Its lane had 1.5 of 8.5 CPU-s a GB in a profile of 0.4.1 |
| The test of rank | 1.28 to 1.11 bytes wanted under overload, and none otherwise. No gain in time could be told from the noise |
| Hashing a span as it is written | 1.0 bytes read. It **costs** 0.3 to 0.5 CPU-s a GB, since SHA-256 takes the place of XXH3 |
| Syncing in a catch-up | it costs 0.05 to 0.15 CPU-s a GB, which is within the noise |
| Pooled buffers | none that could be told from the noise: 5.8 and 5.3 with them, 5.7 and 5.3 without |
| Four sums in registers | alone, 20 sums of 256 KiB: 88 GB/s of products before, 131 now, 152 aligned, and 207 with 24 sources at a time. In a profile, 0.86 to 0.52 CPU-s a GB |

## Wrong guesses

- **More solving threads are better.** With up to 16 for one chain, page faults for their memory took a tenth of the gateway's time, and it peaked at 571 MB. With four it has 336.
- **Hashing a shard's parts costs what hashing a packet does.** A shard has only seven whole parts, for 16 lanes. `PartHasher` now gathers 16, which took all of SHA-256 from 0.87 to 0.58 CPU-s a GB.
- **Whatever a file completes is on the shelf when the file has been taken.** That held only while one lane did both. An import answered too early, and two tests showed it. An export's spans are now finished on the intake lane.

## What stands in the way, and what to do next

In a profile of 8.0 CPU-s a GB, writing files took 2.3, of which 1.7 was this virtual machine's first touch of a page. Receiving under TLS took 1.6, sending to the office about 1.7, SHA-256 0.6, and products 0.6.

1. Let the door skip its pass over a span for which `FolderShelf::digest_of` equals the proof's digest. That is 1.0 of the landing node's reads, and only then does hashing on the way pay. The store's own check is 1.1 more. With both gone, 2.8 would be left before the reads of sending.
2. A gateway of its own gains only reads from that hashing. If a run at full size shows its cache in memory, check by XXH3 there, and save 0.4 CPU-s a GB.
3. Measure the uploads' buffers on a quiet machine, over a link that brings only repeats. [The sender](busy-sender.md) uses the same pool.
4. Fewer mixes cut the products and the spool in proportion.

A backlog with room for under half of it, on a link without a tail, still waits. No receiver can mend that: an old shard comes only in sums with young ones, which would all have to be kept. The sender would have to send each old layer plain now and then.

## A profile after the one transfer

A gateway took 6.3 CPU-s for each GB of a backlog of 1.2 GB, with the options above and `--outage 3600 --running 25`, on a busy machine. The aim of 5 is **missed**.

| Receiving under TLS | Sending under TLS | Intake | Solving | Syncs | The rest |
|---|---|---|---|---|---|
| 1.6 | 1.2 | 1.5 | 1.4 | 0.25 | 0.35 |

Across those, AES takes 1.2, SHA-256 0.6, writing files 0.8, reading them 0.5, and the products 0.4. Only a newer OpenSSL would remove as much as a tenth. The leader took 2.4 CPU-s a GB, which meets its aim of 2.5.
