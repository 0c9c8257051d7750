# `ASOF LEFT JOIN` gave no rows if its right side could not match

Found by an independent test of SQL, with limits that cross, such as `value BETWEEN 2 AND 1`.

**Cause.** DuckDB's `EMPTY_RESULT_PULLUP` pass takes every ASOF join for an inner one.

**Fix.** That pass is off. **Cost.** A join with a side that is known to be empty still pins the sources of its other side.

**Test.** `PlanningTest.AnAsofLeftJoinKeepsItsRowsIfNothingCanMatch`.
