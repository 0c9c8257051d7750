# A dismissed clone restarted and took over

**Found by** an independent test of the rulings. A chain was halted, and its real plant was off the link. A clone was dismissed and then restarted.
It passed for the chain's own, and its test rows filled the gap.

**Cause.** Across a gap, only the epochs of the furthest plant heard show a rival for one. A dismissal forgot them, and the restarted clone's new epoch was not retired.

**Fix.** A dismissal keeps them. The restarted clone forks the chain again.

**Test.** `HeldData.ADismissedCloneThatRestartsDoesNotPassForThePlant`.
