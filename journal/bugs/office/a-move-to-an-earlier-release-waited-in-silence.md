# A move to an earlier release waited in silence

**Found by** a review of [the audit that ends a move](a-move-left-held-data-behind.md). During an upgrade, a forked chain's move to a node of release 0.4.0 never ended, and no alarm said why.

**Cause.** That release makes no audit, and its reported holdings cannot tell two histories apart. So the move rightly waits. But only the joining node raised `copies_missing`, and 0.4.0 has no such alarm.

**Fix.** The leaving replica raises it, and names the node to upgrade. The move then goes on by itself.

**Test.** `LastCopies.AForkedChainSaysWhyItWaitsToMoveToAnEarlierRelease`.
