# A range whose cold object is lost cannot be given up

**Found by** an independent test of the cold store. If no plant or backup has the rows, queries that reach them fail until they expire. **This is open.**

**Cause.** The stub stays applied, so the chain has no gap on which one could rule.

**What was tried.** By hand, once: all three replicas were stopped, and lost that stub and their journals. The chain halted with `gap_lost`, `weir source new-lineage` gave the range up, and queries worked again.
A command would have to do that on all replicas through the directory, since a peer otherwise supplies the stub again. All later files would move to an era that needs every name in each stub, which an offline restore cannot get.

A second way was built, and taken back: a ruling listed the lost objects in a break, from which on their stubs were read as files without rows. An independent test found two wrong answers where there had been a refusal.
A bill became `ok` once the file with a meter's bad quality was given up. And a backup that had the file from when it was hot brought its rows back, under a mark from after the ruling. A follower whose cursor lay in the file also stayed stuck.
A third try must name the range by era and positions, and count it as expired wherever expiry withholds an answer.

That third try was studied in the code, and not built. Readers know of expiry only as one time, up to which a series may have lost rows. Counting the lost file so would make all earlier samples count as back-filled: `values_at` would give NULL for the years before it, which answer today.
It needs a span of time in each of those readers and in the scan protocol. A smaller way is left to try: only raw samples, the feed and backups pass over the file, while bills, trends and `values_at` that reach it are still refused.

**Test.** `test_a_range_whose_cold_object_is_lost_can_be_given_up`, which is expected to fail.
