# Disks that were replaced in turn lost what was held

**Found by** an independent test of rulings under faults. A chain was forked, with data behind a gap. Its three replicas were emptied in turn, each once all three showed as `open`, as the guarantees allow.
Positions 1,018 to 1,476 of the old history were then on no disk. In a second run, two were emptied and the third died. For 150 s `new-lineage` said that the old history was still being sent, though only the new plant ran.

**Causes.**

| | Cause | Fix |
|---|---|---|
| 1 | A replica showed as `open` once it had what reads need | It shows as `gated` until it has been level with each peer, and has copied their pools |
| 2 | During a fork, nothing copied held files on purpose. Stores did not pull for them, and a pool did not list them. They came only along with the pull that opened the gate, and by their positions, which the new plant's spans could have taken | During a fork a replica asks for its peers' held files by their hashes, and keeps those that it lacks in its pool |
| 3 | The old history is the one that a replica learnt of first. An emptied one could hear the new plant before its peers | Until it has made those copies, a head that it has heard goes behind one that a peer has first |

**Rejected.**

| Option | Why not |
|---|---|
| Keep the gate itself shut until the copies are made | Reads need none of them. With one node down, a restart in a catch-up would stop queries for as long as the copy takes |
| A new state, such as `copying` | Whatever waits for a replica to be no longer `gated` would go on too soon |
| Always take the order of a peer that knows both histories | Replicas that were cut off from each other would settle it by a race, where `dismiss-fork` now asks |

**A wrong first draft** took a peer without a report for down. A replica that was cut off at its start passes its gate before the first report comes, and so showed as `open` at once.

**Left.** A replica that has no room for the copies shows as `open` once it has tried. So does one whose peer with the only copy is down.

**Tests.** `EmptiedInTurn.*`, `test_replicas_that_are_emptied_during_the_fork_lose_nothing`.
