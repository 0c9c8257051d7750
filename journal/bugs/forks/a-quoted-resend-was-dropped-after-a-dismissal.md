# A quoted resend was dropped after a dismissal

**Found by** an independent test of the operator's tools. A chain was halted at a gap, its plant was restored, and the fork was dismissed, by mistake or on
a refusal's advice. The fork came back and `new-lineage` quoted a resend, but the gap never filled.

**Cause.** The dismissal set the plant's epoch aside, and a replica dropped all packets of such an epoch, even for a gap that it knew to be shared.

**Fix.** While a forked chain fills a shared gap, it takes the packets of an epoch that the proven rival began after the last shared seal.
All senders in such an epoch have the same history up to there, and the store takes nothing beyond. It costs nothing.

**Rejected.** Taking any dismissed sender's packets, or any in the rival's epoch. A clone that parted in the gap could then fill it with its own rows.
So a dismissed plant that was resumed with its memory still needs an election first: its packets look like those of any other copy in that epoch.

**Tests.** `HeldData.SoDoesOneThatWasDismissedByMistake` and `HeldData.ADismissedCloneDoesNotFillAGapThatAnotherRivalShares`. `HeldData.KnownBugADismissedPlant*` shows what is left.
