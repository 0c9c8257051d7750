# The webhook's notice of `names_limit` blamed the wrong measurement

**Found by** an independent test of the clients, after a flood of new names in one request.

**Cause.** The alarm went by the catalog, and named the largest measurement of a census that had yet to count the flood. The webhook hears only an alarm's first text.

**Fix.** The alarm goes by the census too. A second independent test then saw it end for 8 s after a blackout, so a node now counts all its names before it starts.

**Cost.** It comes up to half a second later for each 20,000 new names.

**Test.** `Substation.TheAlarmOfManyNamesBlamesTheFloodFromItsFirstMoment`, `Substation.TheAlarmOfManyNamesOutlastsARestart`.
