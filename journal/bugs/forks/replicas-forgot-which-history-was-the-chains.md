# Replicas forgot which history was the chain's

**Found by** an independent test of an operator's work. A chain was halted at a gap with data behind it, and its plant was restored. In one story office nodes were emptied in turn during the fork.
The operator followed each refusal, the held data was lost, and the chain ended `live`. In another the whole office was restored, and `new-lineage` and `dismiss-fork` advised each other in a circle.

**Cause.** Across a gap, a replica takes the first history that it hears for the chain's own. One with no memory hears only the restored plant. Two of them outvoted the replica that knew better,
and a dismissal deleted what that one held. It did ask for `--accept held-data`, but said "Its peers keep theirs", though they had none of it. Besides, the restored plant's checksums condemned held files of the old history.

**Fix.** A replica that opens with no memory counts as blank until its store has caught up, and looks for a better witness (`HistoryRecall`):

- During a fork it takes the history of the peers that are not blank, if they agree. It drops what it has taken of the other since it opened.
- It checks the first plant that it hears against the epochs in the spans that it held on opening. If they differ, the spans are the chain's own history.
- Epochs tell nothing if the plant's copy is from inside the gap. Then the first span or head that conflicts with those spans does. They are given an epoch that stands for the parting, so that the usual rules apply.

The dismissal's refusal says that it may delete the only copy. A plant's checksum counts only against applied files, since the office seals no others itself.

**Failed.** Going by the first peer to be heard sided with a strayed one, so a gated replica waits for both. Trusting only a peer whose fork was older than the replica missed replicas that were emptied before the fork was found. Leaving a conflict to the operator gave no way out but `--accept held-data`.

**Cost.** A replica's report has one more field. No stored format changed. If what a restored office holds is a clone's, the real plant counts as the rival, and it takes a `new-lineage` to follow it.

**Left.** A blank replica that has heard the restored plant, and restarts before it has found a witness, takes its guess for memory. The refusals then go in a circle as before. Each that names `--accept held-data` says that it may delete the only copy.
Saving no guess would lose the memory of a restored office that has heard the real plant for hours.

**Tests.** `ForgottenHistory*`, `PartedInAGap.AnEmptiedReplica*`, `StoreTest.APlantsWordDoesNotCountAgainstAHeldFile` and `tests/test_held_data.py`. The one with `KnownBug` in its name shows what is left.
