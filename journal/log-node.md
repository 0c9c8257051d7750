# A fourth node that keeps only the log

## The problem

[Interims](interims.md) keep writes after a power cut in which one machine stays dead, but the office gets none of them until someone comes. With acknowledgement by two disks, both may be gone: one dead and one old.
With three disks of four, any three nodes hold each write twice, and at most one of those two is old.

## The options

| | |
|---|---|
| Four equal voters | The fourth needs the whole history, so it is no small machine. Two failures stop it, where a plant of three survives a second one after 9 s |
| A witness that records only who is voted out | It does not help unless every write waits for all nodes in touch, so one death stalls writes for 9 s |
| **A fourth log that counts only while all four are well** | chosen |

The membership already moved in committed steps, `all`, `pair` and `sealed`. It now also moves the other way, to `wide` and `wide sealed`. The leader steps back to `all` before it votes anyone out.
So a plant with a log node is a plant of three from 9 s after any failure, and adding or removing the fourth is a rolling restart. The leader widens only once every node says that it knows the fourth and has the new formats in force, so a node of 0.4.1 never sees those stages.

The log node must sometimes lead: it may be alone in having a write. It then takes no proposals, and hands over as soon as a voter has caught up. Its election timer is 0.4 s longer, so it does not lead otherwise.

## What it costs

Sequential writes of 100 samples, through the leader, with all nodes on one disk of a machine that had a load of 150. The median and the 99th percentile in ms, three alternating runs:

| | 1 | 2 | 3 |
|---|---|---|---|
| Three nodes | 1.94 / 14.3 | 2.88 / 12.9 | 2.97 / 13.9 |
| With a log node | 2.67 / 17.9 | 2.72 / 12.5 | 2.98 / 15.5 |
| Held in an interim | 2.80 / 15.7 | 2.74 / 14.4 | 3.08 / 12.6 |

The differences are within that machine's noise. On separate machines a write waits for the third of four syncs, and not the second of three. No follower is spared syncs by batches. The log node peaked at 49 MB.
After all four were killed and the leader stayed dead, the first write was saved 4.6 s after the start, in three runs of three.

## What it gives up

- If the log node and another die within 9 s of each other, the other two wait. They may not hold writes either: one of them could later go on with those two, and never hear of the interim.
- A leader that dies in the milliseconds of the stage `wide` can make the rest wait for it, as under `pair`.

## Tests

The storm of the replicated log runs with a log node too. 6,000 further runs, from 3,000 seeds, kept one history.
