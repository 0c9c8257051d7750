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

## Voting out sooner

A silent node is now voted out after 9 s in place of 60, and a stopping one at once. The steps were modelled with any timing, so safety is as it was.
The price is availability: a node that was cut off or frozen for 9 to 60 s can no longer stand in if another dies before it is voted in again. In virtual time that takes under 0.2 s from its return.
A node that restarts loses nothing, since its gate needs both peers anyway.
