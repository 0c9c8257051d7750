# A gap of negative length crashed every replica

**Found by** an independent check of a record. After a plant's restore and a `dismiss-fork`, all three nodes of the chain died with SIGSEGV, and did so again once they were restarted.

**Cause.** The two ends of a gap were of different histories, and the later one had the earlier log time. The catch-up's forecast looked for a reading within 0.5% of the largest.
For a negative length no reading passed, and it used the end of its list.

**Fix.** A gap is never shorter than nothing, and the search finds the largest reading whatever its sign. It costs nothing.

**Test.** `CatchUpMeter.AGapThatEndsBeforeItBeginsHasNoForecast`.
