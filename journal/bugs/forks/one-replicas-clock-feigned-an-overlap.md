# One replica's clock feigned an overlap

**Found by** the simulator, in two of 400 worlds of forks. A ruling held that the two plants had run side by side, so the old history's values won, and the new plant's corrections were listed as conflicts.

**Cause.** Each replica dates the old history's last write by its own clock. One that had restarted with a stepped clock erred by that step, and the ruling went by whichever replica came first.

**Fix.** The ruling goes by the majority of the replicas.

**The old plant's clock** could still feign one, if it jumped ahead just before its end. The measured offset follows a jump only slowly. Each replica now notes when it first knew of the old history's last write, which cannot be later than that. One replica's proof is enough, since the others may have restarted.
At first a replica whose own clock had been set back gave a false proof, which hid an overlap behind a slow diode. An independent test of the fix found that. The proof now counts only if the new plant's files come when their stamps say.
If all three have restarted, nothing is left that tells the jump from a real overlap, and `conflicts` lists the writes that lose.

**Since then** [the operator declares the order](../../declared-order.md), and the vote is gone. `OrderOfHistories.NorDoesAReplicasClockHideOne` keeps the case.
