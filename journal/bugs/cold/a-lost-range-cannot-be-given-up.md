# A range whose cold object was lost could not be given up

**Found by** an independent test of the cold store. If no plant or backup had the rows, queries that reached them failed until they expired. So did every backup, and none was pruned.

**Cause.** The stub stayed applied, so the chain had no gap on which one could rule.

**Fix.** `new-lineage --accept lost-rows` adds a break at the chain's end, which lists the lost objects. Snapshots from that break on read their stubs as files without rows. An earlier mark lacks the break, so it still fails and never changes its answer.

**On the way.** Removing the stub by hand, and ruling on the gap, had worked once. It was not built: all later files would move to an era that needs every name in each stub, which an offline restore cannot get. It would also have dropped the file's deletes.

**Cost.** A field at level 5. A value that a lost row had corrected shows again, which the risk names. A follower from before the break gets all up to the present in one step. A file that a seam is compared with cannot be given up, since the seam's stored copies would keep their old choice.

**Test.** `test_a_range_whose_cold_object_is_lost_can_be_given_up`.
