# Dismissing a clone set the real plant aside

**Found by** an independent test with a checker of its own. A chain waited at a gap in which the plant had held an election. After a clone
was dismissed, the real plant's files counted as replays, and the chain forked again every 10 s.

**Cause.** A dismissal retired each of the rival's epochs that the store lacked. Behind a gap, the store lacks the real plant's too.

**Fix.** The epochs that the chain's own manifests have listed are spared. It costs nothing.

**Test.** `HeldData.ADismissalSparesTheEpochThatTheRealPlantBeganInTheGap`.
