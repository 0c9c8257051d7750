# The webhook's notice of `names_limit` blamed the wrong measurement

**Found by** an independent test of the clients, after a flood of new names in one request.

**Cause.** The alarm went by the catalog, and named the largest measurement of a census that had yet to count the flood. The webhook hears only an alarm's first text.

**Fix.** The census finishes its count before the alarm is made. At first the alarm waited for the census, and a second independent test saw it end for 8 s after a blackout.

**Cost.** The loop may count for 50 ms for each million new names.

**Test.** `Substation.TheAlarmOfManyNamesBlamesTheFloodFromItsFirstMoment`, `Substation.TheAlarmOfManyNamesOutlastsARestart`.
