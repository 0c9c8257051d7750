# Deferred uploads lost an outage that the repeats had repaired

**Found by** an independent test of the link. The replicas were down for longer than the window, with two short blind outages meanwhile. Once they were back, the chain halted with `gap_unsent`.

**Cause.** The sieve let one XORed packet stand for all later plain copies of a shard. The replica heard a fresh manifest at once, and forgot the files that would have cancelled out of that packet.

**Fix.** Both halves. The sieve keeps one plain copy of each shard as well. A replica's window stands still while files from a pile arrive or a queue waits for it, and for 10 s more.
It follows the plant's 1.5 to 3 s late, since the fresh manifest may come first.

**Cost.** `deferred/` holds what an outage lost once more. Kept files stay for as long as a pile takes, unless the disk is nearly full.

**Test.** `Pile.OfDeferredUploadsHealsItsOutagesLongAfterTheWindowHasMovedOn`.
