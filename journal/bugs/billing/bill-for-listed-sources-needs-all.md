# A bill for `source = ANY(list)` needed every source

Found by an independent test of the fixes to SQL: it was refused while a source outside the list was down.

**Cause.** DuckDB makes a join of the list, and since [join-bills-an-undelivered-source.md](../office/join-bills-an-undelivered-source.md) no join chose a bill's sources.

**Fix.** Joins choose them again if every join above the scan has only the statement's own constants on its other side. Those cannot lack a source because it is behind.

**Cost.** A bill that has such a list and is also joined with a table still needs every source. So may one with over 50 sources in the list, of which DuckDB passes on only the range. `source IN (...)` has neither limit.

**Test.** `PlanningTest.ABillForListedSourcesNeedsOnlyThose`.
