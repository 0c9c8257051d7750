# A restored node brought back a corrected value

**Found by** an independent test of the operator's tools. A rule erased a sample and its correction, and was then taken out. A node that was
restored from a backup showed the value that had been corrected.

**Cause.** The node kept its own early file, and fetched the later, thinned one. Only the rules in force would have thinned the early one too.

**Fix.** A listing with a thinned file carries the row counts of the peer's files before it. The puller treats those of its own that have more
rows as damaged, and fetches them first, oldest first. This needs no knowledge of any rule.

A store that has thinned files also compares them with each peer once after its start, which mends what release 0.2.0 left.

**What failed.** Condemning those files at once made reads fail meanwhile, as simulator seed 10001 showed. They are now read until they are replaced.

**Rejected.** Thinning by the earlier settings would erase rows that the peers still have, since those rows have aged since.

**Cost.** A replica that was away for longer than a rule's length fetches the files that were thinned meanwhile, and shows `span_damaged` until it has.

**Tests.** `src/store/exchange/thinning_test.cc`.
