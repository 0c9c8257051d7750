# Judging a part by the work that it completes

## The problem

A clean death cost 0.6 s, but a part that still sent heartbeats was never doubted. These are the longest waits at 150,000 samples a second, with faults of 10 s, one run each on a busy machine:

| Fault | Before |
|---|---|
| The leader loses large packets to its peers | writes 9.5 s |
| The leader and one follower are cut off from each other | writes through that follower, for the whole fault |
| The replica that is read has a disk that hangs | queries, for the whole fault, and up to 21 s |
| That disk takes 0.3 s to sync | the median query went from 2 to 805 ms |
| The leader's outbox hangs | nothing crossed, for good |

A slow or hung disk at a plant was harmless already, since two other disks commit.

## What was chosen, and what was not

| Part | Choice | Rejected |
|---|---|---|
| The leader's port | Count the ticks in which a heartbeat has overtaken entries to both followers, less one for each 250 kB that arrives | A shorter fixed timeout would depose each leader in turn on a slow network, or under one large entry. Counting entries in flight mistakes a long path for a narrow one |
| One path | Give the lead to the node that reaches both | Relaying through the third node could carry entries to a replaced machine, which must get none |
| An office replica | It says itself that it trails, and the real reads and syncs of its disk are timed | A probe write says nothing of reads, and one every second would cost an idle office more than its files do |
| An office path | An echo of full size, and a small one if that fails | Padding the reports would turn the node from half dead into dead, but then no alarm could name the MTU |
| The outbox | An upload that takes 5 s longer than usual has failed | Handing over at any stall would pass the lead round whenever the diode itself stops |

A wrong guess: the hand-over alone would bring the lag under 10 s. It was 14.5 s, since the next leader took the hung file's spans for sent. Without those in the sender's note it is 5.3 s.
With the slow disk, the median query now takes 3 ms and the longest 0.27 s.

A follower's complaint once outlived the term that it was about, and moved the lead twice.

## A replica with a bad network

Queries still waited 1.1 or 3.0 s while the replica that takes the diode's files lost its large packets. The figures matched a worker's patience with a scan and a read's timeout, and the first guess was to shorten those.
A log of each slow read showed two other causes. For a second, the replica was ahead of both peers, since it took files that it could not pass on, and a read waits 1 s before it goes back to an earlier point.
Once the diode had turned away, the replica was behind both. A read should then fail after 0.2 s, but it did not count the answer of a peer that had just been stuck, and so waited its whole 3 s.

| Option | Verdict |
|---|---|
| Fail any read that takes 0.3 s | Not built. Under overload all three replicas would fail a query that each could have answered |
| Fail a read that is ahead of both peers | Not built. Beside two full disks, that replica may be the only one that a worker can reach |
| Fail reads at a node that has found its own large packets lost, and find that 0.2 s sooner | Chosen. It needs evidence against this node, and a failed read breaks no promise |

That answer now counts too, and a scan leaves a silent replica after 0.5 s, as a pin does. The three changes were measured only together.

A node that was wholly cut off took files for 3 s, until its peers counted as down. By then the echoes of its first spans had passed, and the chain waited for the carousel.
It now turns the diode away once it has heard no node for 1 s. Behind a long queue reports come late, but they come, so a busy node keeps its diode.

| Longest wait, four runs each at 150,000 samples a second, on a shared machine | Before, s | After, s |
|---|---|---|
| A query, with large packets lost | 3.01, 3.01, 1.09, 3.01 | 0.57, 0.58, 0.41, 0.68 |
| The lag that queries saw meanwhile, now that they are answered | 0.14, 0.14, 0.10, 0.15 | 0.75, 0.77, 0.17, 0.82 |
| The lag, with the node cut off | 11.6, 6.2, 3.9, 5.1 | 1.1, 1.2, 1.2, 1.1 |

## The faulty plant node's own clients

The first write through a node that is cut off must wait 4 s. It may have reached the leader, which may append it for that long, and no write may be saved after its 503.
Later ones are refused at once, while the node hears no peer or gets no entries. A first form refused them whenever there was no leader, and so failed a write that an election would have saved a moment later.

Where a large append was lost and a small one passed, each rejection brought all the entries again, once in every round trip. A leader now resends at most twice a tick.
The simulated world that showed this took over a CPU-second for each of its seconds, and timed out. It now ends after 3.7 CPU-s.

## Faults that cost no wait

A node that its diode cannot reach raises `diode_turned_away`. The office cannot tell that from a diode that was moved, so the alarm ends by itself.
A gateway raises `disk_slow`. Timing its real syncs was not enough: it makes about one a minute, and neither 19 s of slow syncs nor of hung ones showed. So it syncs a byte each second.
A port at 10 Mbit/s still has no alarm while it carries all that is asked of it: writes and queries then wait 0.02 s, and the lag is 0.1 s. Once packets queue there, an office raises `office_path_bad`.

## Voting out sooner

A silent node is now voted out after 9 s in place of 60, and a stopping one at once. The steps were modelled with any timing, so safety is as it was.
The price is availability: a node that was cut off or frozen for 9 to 60 s can no longer stand in if another dies before it is voted in again. In virtual time that takes under 0.2 s from its return.
A node that restarts loses nothing, since its gate needs both peers anyway.
