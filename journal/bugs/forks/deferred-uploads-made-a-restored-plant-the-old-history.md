# Deferred uploads made a restored plant the old history

**Found by** the simulator, and then staged in a unit test. The office node that took a diode's files was cut off, and the plant was restored meanwhile.
Once the node was back, `new-lineage` was refused, since "the old history is still being sent". `dismiss-fork` left out the samples of the true old history.
An independent test of the operator's tools found the same behind a pile of files, a gateway's queue, and a second gateway.

**Cause.** New files go ahead of those that have waited, so the chain took the restored plant's history first. A ruling could only end the history that the chain had.

**Fix.** If the other history had sent its last file before the office heard of it, `new-lineage` keeps to the chain's history and then [admits](what-a-ruling-left-out-could-never-show.md) the other.
A clone that was heard while it ran is refused as before.

| Rejected | Why |
|---|---|
| Making new uploads wait behind deferred ones | Live data would wait for a whole backlog, and two gateways can reorder the histories anyway |
| Swapping the two histories at the ruling | It was tried, and did not help. The chain has usually shown some of the new history by then |

**Cost.** A sample that both histories wrote is listed as a conflict, though the new history's value shows.

**Test.** `NamedRisks.DeferredUploadsDoNotMakeARestoredPlantTheOldHistory`.
