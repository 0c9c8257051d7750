# A back-fill stalled the tail, so outages in a row never healed

**Found by** an independent test of the fix for [outages in a row](two-close-outages-halt-a-chain.md). A back-fill had arrived whole about one outage earlier. Three outages then halted the chain on an idle gigabit.

**Cause.** When the back-fill left the tail, the tail's rate fell to what the rest needs. But the block that was under way still had the back-fill, and went on at that rate.

**Fix.** A block is given up once most of its bytes have left the tail. Giving it up with its first span would cost many blocks their mixes.

**Cost.** None.

**Test.** `Tail.ABackFillThatHasLeftItHoldsUpNoLaterSpans`.
