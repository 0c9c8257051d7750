# Witnesses for a dead replica

## The problem

A replica that starts cannot tell that its disk is current, so it had to hear both peers. With one of six nodes dead, an ordinary restart of another left 5 of 14 chains unreadable until each was overridden.
The missing fact is how far the dead node and the restarted one had let reads go. Only a third node can keep it.

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Vote the dead replica out, as a plant does | Leaves a window after each death, and needs the directory's leader, which the same two faults can take away |
| Trust a disk that was closed cleanly | A restored copy was closed cleanly too |
| Let a fresh file from the plant prove the disk | Nothing but a wall clock says that a file is fresh |
| Ask the witness in parallel with the second replica | Saves a round trip. But the witness then holds points that are on one disk only, and one from a replica on a rival history can hide the true one. A witness that restarts between the two answers loses the point, so replicas would need rounds too |
| Name two witnesses in each placement | Every change of them takes two steps in the log, or a gate with an older placement misses the newcomer. In six nodes it survives little more |
| **Every member is a witness, asked after the two replicas agree** | No new record and no planner. All chains ask the same node, so their questions share a message |

Asking afterwards also made the witness's own gate trivial: any read that begins after its start covers all that it had noted.

## The model

Three replicas and a fourth node, one new span, one slow read beside any number of instant ones, and restarts with one old disk at a time.
With up to four restarts, none of 69,598,796 states has two open replicas that lack what was shown. The test keeps two restarts, for time. Each of four shortcuts fails within two:
a witness without a gate, a testimony that keeps the round, a restart that keeps the round, and a gate that hears just any witness.

A first model had two slow reads, and did not finish. Moves, changes of members, rulings and forks are argued and not modelled. The simulator has them, and
it showed that [moves were not safe](bugs/office/a-read-went-back-after-a-move-to-its-witness.md).

## The price

- The argument for newcomers needs the nodes that a gate hears, all but two, to be a majority. So offices of three or four have no witnesses.
- Two nodes of six used to answer if they were both voters and both replicas. They now need a third.
- With a second node dead, or restarted at the same moment, the gate waits as before. Witnesses on disk would cost each read a sync.
