# Restarts beside stuck replicas

A replica on a full disk could not reach its peers after a restart, so it stayed gated, and the chain was unreadable though nothing beyond it had been shown.
A reader that had just restarted could not go back to an earlier point either, since it did not know which.

Each rule was tried in `gate_model_test.cc` first: three replicas, any number of restarts, one old disk at a time. Most failed, each in a run of 9 to 25 steps.

| Rule | What the model found |
|---|---|
| A gate reaches what an open peer has agreed on | The peer may have asked, and never heard the yes. The other then shows that point by a pledge |
| And what the peer has offered to this replica | The third replica's gate needs it too |
| And what it has offered to anyone, but not where it opened | A point can be on a disk whose replica knows of no agreement |
| A gate takes its peers' furthest points for its own | The point may be on one disk by the time that a slow gate opens |
| A gate that passes over a silent peer has the other one tell it so | A pledge that is on its way gets through, and then a restart forgets the news |
| A reader has the stuck peer pledge that peer's own position | The peer may have lost its disk in between. So that is an ordinary confirmation now |
| **A gate reaches a peer's opening, agreements and offers. A reader that is unsure asks the witnesses** | Safe: 12 million states with two spans |

Two holes were in the rules that were already there. One is the pledge above. The other is that witnesses know only points that were shown,
so a gate that they open can leave a merely agreed point on one disk, and a later read could go back to it. One span was too few to find three of the failures.

Offers would keep a gate shut, since a reader keeps asking a stuck peer for its own position. So a peer that was stuck or silent is first asked without an offer. That costs it one round trip when it recovers.

The model has fixed members, no forks and no times. It takes the witnesses' knowledge from the other model as given.

## Offices of four and three

The witnesses' model always had four nodes. What barred an office of four was the directory: two nodes could both have missed a newcomer, or a revocation. It is now settled on three of four.
The first try gave every office of four witnesses, and two tests then failed in which it had lost a node for good and went on with two. So it has them only while all four hold chains.

An office of three has no third node beside a dead one. Fencing the dead replica out, as a plant does, would work, but it could then not stand in. That was not built.

## Room for the directory

Its log and copy made room by freeing a reserve. That gives nothing on a disk where root has used the reserved blocks, and rows then stopped expiring. Both now write over blocks that they hold.
The reserve stays for an election's small file. On a full disk that copies on write, neither helps.
