# Discarded spans came back from a node that was down

**Found by** an existing test, once another change had shifted its timing. After `discard`, `spans_left_out` returned on all three replicas.

**Cause.** A discard names the ends of runs. A returning node offered its files before it had deleted them. A peer copied the first, and without the rest of the run nothing linked that one to a discarded end.

**Fix.** A replica offers its peers no file that it is about to discard.

**Test.** `DismissedClone.OnlyAnAuditedDiscardDeletesItAlsoFromANodeThatWasDown`, which shows the race only with some timings.
