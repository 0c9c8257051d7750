# A gateway took a quiet chain beside a back-fill to have a backlog

**Found by** `TwoChainsThroughAGateway.ABackFillAtOneDelaysNotTheOther`, in the full suite. The quiet chain fell 3.8 s behind, for a limit of 3 s. It passed that limit for 13 of 20 seeds.

**Cause.** A gateway holds a chain's live spans back while its backlog crosses the WAN. It saw a backlog wherever some sealed span had been under way for 5 s without a pause.
On a WAN that another chain fills, a quiet chain's small sealed spans overlap like that. Its live spans were then held back, so that each further sealed span had to cross too, and the state lasted.

**Fix.** Live spans are held back only while at least 64 kB of sealed spans are under way. Over 10 of those seeds, the quiet chain is at most 2.2 s behind.

**What failed on the way.** Holding them back only behind a span that had itself waited 5 s mended this too. But it made a catch-up on a WAN of three times the live data take 48 s for 41.

**Cost.** None.

**Test.** The same.
