# Two replicas that were cut off took files under a revoked key

**Found by** an independent test on real processes.

**Symptom.** Two replicas of a chain were cut off from the other four nodes, and still heard each other. `revoke-key` succeeded after 23 s.
The plant then wrote 20 rows under that key. All were shown once the network was mended.

**Cause.** A node with no barrier took files while it was in step with most replicas of the placement that it knew. A revocation waited for most replicas of the newest placement.
But the office replaces two silent replicas after 10 s, with the help of only the third. So the two majorities did not meet.

**Fix.** Both sides count the office's members. A revocation needs most of them, and a node with no barrier needs half.
That node also needs half of the keepers to have no later directory than its own, so that the rest cannot go on to change the members.
A keeper with a later one counts while it passes barriers. Without that, a node whose disk hangs put off its uploads.
A revocation now succeeds while two of the chain's replicas are dead.

**What lost.** Taking files only after a barrier is simpler. But two nodes of three that wait for the third after a power cut would stop taking files, and so would two of four.
Waiting for the replicas of earlier placements would let two dead machines block a revocation for good.

**Cost.** In an office of five or more, two replicas alone take no files. The files wait on their disks, and no query could have shown them meanwhile.

**Tests.** In `access_test.cc`: `TwoReplicasThatAreCutOffTakeNoFileUnderAKeyThatTheRestHaveRevoked`, and the three that follow it.
