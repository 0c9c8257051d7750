# A stale head forked the chain again

**Found by** the simulator, as seed 5019576 of release 0.4.1: "the packets crossed, and the office lost some". Half a minute after a ruling, the whole office restarted, and the chain was `forked` by the history that had ended.
A forked chain puts new spans in its pool, where that check does not look.

**Cause.** During a fork, a run of spans that no signed head leads to gets a head without epochs. A ruling sets histories aside by their epochs, and by the heads that its replicas have at that moment.
One such head from before the ruling reached the replicas at the restart. It was known to lack a boundary of the new history, so it forked the chain before anybody had looked it up.

**Fix.** Once a ruling has ended a history, a head without epochs counts for nothing until it has been looked up in the earlier eras. The heads of a plant that was resumed with its memory already waited so.
With only this change, that seed takes the same course through the ruling, and passes.

**Test.** `StaleHeads.OneWithoutAnEpochDoesNotForkTheChainAgain`.
