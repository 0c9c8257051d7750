# A full link that kept failing halted the chain within the budget

**Found by** the overlay's own model (overlay.md): at 100 Mbit/s, 2 to 10 of 14 chains.

**Cause.** Last chances got only what the overlay left, and a full link leaves nothing.

**Fix.** They now take up to a quarter of what first flights leave, and are ordered before the overlay's packets.

**Cost.** By `weir plan`, 8 hours at 100 Mbit/s take 38 minutes, about a quarter more. 40 GB on a gigabit take 556 s, where they took 531.
A link so small that it needs a last pass has no room for them, so a second outage just one `budget.outage` after the first halts it, with a code.

**Test.** `Overlay.NoRhythmHaltsAChainOnALinkThatIsFull`.
