# A ruling was dropped for the new plant's own tick

**Found by** `StormInAPendingRuling`, with seed 20, and no other of 48. Faults held up a ruling. Two replicas then had one tick that no hash linked to a head, so the ruling was dropped for `third-history`, and the chain stayed forked. Nothing was lost.

**Cause.** The tick was the followed plant's, between two gaps. A replica keeps the head that a tick came with only in memory, and a peer's copy comes without it.

**Fix.** If such ticks lie in what the followed plant has passed since the ruling, the break waits for its next sealed span, which proves them. The ruling is dropped as before once that plant has been silent for 3 s, or has run for 90 s. No break is made with a risk that was not accepted.

**Cost.** A true third history at those positions drops the ruling up to 90 s later, and the replicas do not answer meanwhile.

**Left.** Keeping each span's proof with the span ([the plan](../../declared-order.md#what-is-left)) would make the wait needless.
