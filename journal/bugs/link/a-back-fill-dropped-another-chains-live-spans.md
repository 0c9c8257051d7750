# A back-fill made a gateway drop another chain's live spans

**Found by** `TwoChainsThroughAGateway.ABackFillAtOneDelaysNotTheOther`, when another change gave it a new course. Without that change it failed for 14 of 20 seeds, with the quiet chain up to 3.7 s behind at its first failure.

**Cause.** A live span that had waited a second for its chain's pace was left to the courier, which takes about two more. That is meant for a chain that fills the WAN. It also hit a quiet chain whose one request was slow behind the other's.

**Fix.** A chain that has only one small batch waiting keeps its spans, as long as the WAN answers some request each second. Without that condition, turning from a hung node took longer.

**What remained.** The limit of 3 s was still passed for some seeds, by [another cause](a-quiet-chain-was-taken-to-have-a-backlog.md).

**Cost.** None.

**Test.** The same.
