# After a break, each quiet sensor held its chain up until the next seal

**Found by** an independent check of a record. After a plain restore and `new-lineage`, with one breaker reporting every 10 s, the office was over 10 s behind in 75 of 96 probes.

**Cause.** A new era knew no names. A live span that used an older series waited for its sealed span, and all later ones behind it.

**Fix.** It takes such a name from the earlier era that shares its history. If the new era begins after the parting, only series that were registered before the parting count, since the old history may have given later ids to others.

**Tests.** `NamesTest.AQuietSeriesFromBeforeABreakHoldsNothingUp` and `NamesTest.ASeriesFromTheLostStartOfARestoredPlantWaitsForItsOwnName`.
