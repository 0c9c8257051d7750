# A replica with a sound disk raised `span_damaged` at a restart

**Found by** an independent test of retention. A replica that had been off for longer than a rule raised the alarm, which tells people to check the disk, for a moment after its start.

**Cause.** Before it takes a peer's thinned file, a replica fetches again its earlier files that have more rows than the peer's. It does so by marking them as damaged, and the alarm counted them.

**Fix.** Such a file is also marked as merely outdated, unless it was damaged already. It is fetched as before, but counts in neither the alarm nor the metric.

**Cost.** None.

**Test.** `Thinning.AStoreTakesAPeersEarlierFilesAlongWithItsThinnedOne` and `ItDoesSoThoughItHasCompactedMore`, at every moment of the copy.
