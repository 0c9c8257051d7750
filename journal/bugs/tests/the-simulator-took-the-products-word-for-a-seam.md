# The simulator took the product's word for a seam

**Found by** a review of changed tests. The model let any write of a new history lose if the break said that the plants had run side by side, or dated the old plant's last write.
It carried that over a gap wherever the product's own function said that the seam went on. So a seam that was too long passed, and nothing demanded that an earlier write lose.

**Fix.** The model goes by its own ledgers. Only in worlds where two plants ran may a write lose for that cause, and only until 11 s after the old plant's last request.
A write that was saved 3 s before the old plant's write of the same sample must lose. The story `late_ruling` keeps the new plant writing for 25 s between the old one's end and the ruling, without which the first check had nothing to judge.

**What then failed.** In 3 of 100 such worlds, and 3 of 500 worlds of forks, the seam lasted until the ruling. Each office was cramped or had just been restored, so it lacked the new plant's later spans, and could not date its writes.
[The manual](../../../docs/operate/forks.md#if-both-histories-wrote-the-same-sample) says so, and `conflicts` lists the losers. The model allows it in just those worlds, and where a plant's clock was wrong.

**Cost.** None.

**Tests.** `LedgerTest.OfTwoPlantsThatRanSideBySideTheLaterWriteWins`, and the planted bugs `let-every-seam-last-until-the-ruling` and `let-an-earlier-write-of-a-clone-win`.
