# A range whose cold object is lost cannot be given up

**Found by** an independent test of the cold store. If no plant or backup has the rows, queries that reach them fail until they expire. **This is open.**

**Cause.** The stub stays applied, so the chain has no gap on which one could rule.

**What was tried.** By hand, once: all three replicas were stopped, and lost that stub and their journals. The chain halted with `gap_lost`, `weir source new-lineage` gave the range up, and queries worked again.
A command would have to do that on all replicas through the directory, since a peer otherwise supplies the stub again. It was not built. It would also bring back any value whose correction was in the lost file, which needs a named risk.

**Test.** `test_a_range_whose_cold_object_is_lost_can_be_given_up`, which is expected to fail.
