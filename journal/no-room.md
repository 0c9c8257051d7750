# When a replica has no room, or almost no network

The office must keep every packet that it needs while it has disk space. Reading the code showed three ways in which it did not, and a new
test showed a fourth. Each of the first three was reproduced in virtual time before it was mended (`no_room_test.cc`, `intake_test.cc`).

## A replica acknowledged what it dropped

On real processes with `office.spool_max=1MB`, `weir import` said "The office took 1 files" and the chain stayed halted. It now fails after its minute of
tries, names the node and the bound, and succeeds once there is room. The same false receipt followed a full disk, a spool folder that would not open, and
a live span that the store could not write. A forked chain wanted no packet, so an import into it succeeded too, and now fails.

| Option | |
|---|---|
| Refuse the parcel, as a paused replica does | The forwarder then repeats it first. The packets behind it may be the ones that finish a span and make room, so the chain could wait for ever. Not built |
| Drop it, and only tell an importer | Honest, but it loses a resend, which comes once, while the landing node has room |
| **Set it aside on the landing node's disk, and offer it again from the back of the queue** | Chosen. While the replicas stay full, each is offered about 8 MiB a second in vain |

A parcel is set aside only if every replica turned it down. If one took it or wanted none of it, the others copy the span from that one. Otherwise a single
full replica would pile up every repeat on the landing node. At the queue's own bound, what was set aside goes before anything new.

A parcel may now come twice with some of its packets kept, so the solver holds an unsolved packet only once.

## A paused chain held the landing folder

All backlogs shared eight places, and a file kept its place until a replica had taken it. Now each source has its own queue, and the eight are divided among those
with files, with at least two each. Giving every chain eight would read 1.8 GB at once for 14 chains. An exported file dropped into the folder held a *fresh* place in the
same way, and now always joins its chain's backlog.

## Spans beyond a gap kept the gap out

The store evicted held spans when a finished span met a full disk. But a span is built in the receiver's folder and linked in, so the write that failed was never the store's.
The receiver now notes which missing spans met a full disk, and once a second evicts as much from the far end. It spares spans that the plant no longer has, since that would
trade a gap that can be filled for one that cannot.

## A slow network filled with repeats

`test_slow_office.py` throttles each peer port with a proxy. At 1 MB/s and a backlog of 20 MB, the first runs took 93 s, and one had moved 220 MB into each replica after 240 s and
closed nothing. Counting the bytes by channel showed two causes:

- A pull asked again for all its chunks after 0.5 s of silence, and began anew after 3 s. Six connections deliver six chunks together, so the first limit is met below about 12 MB/s.
- The forwarder sent its whole window again at each timeout, and ignored a receipt that came late.

Both now send a single probe, and learn how long answers take. A repeated request for a chunk has an id of its own, so that the answer shows whether the first was lost. An empty probe on the
same connection would have been cheaper, but chunks no longer share one. The same case then took 86 s, once, and moved about 65 MB. Most of the waste that is left is a replica that copies a span
while its packets are also on their way. That needs parcels to come more than 2 s apart, so we left it.

The test also showed a chain as `live` for 80 s while its second replica lacked the whole backlog. That was a back-fill, which took up 2 s of plant time, and gaps under 5 s were thought to be
mere lost files. A replica that is limited by the office now always counts.

## Still open

- A packet that was acknowledged can still be dropped later: when a nearer span evicts its span, or when it is solved late on a full disk. Both raise `packets_dropped`.
- A landing node whose own disk is nearly full drops what it would set aside.
