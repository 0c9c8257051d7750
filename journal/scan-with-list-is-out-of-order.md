# A scan with an `IN` list of five values was out of order

Found by an independent test of SQL. Paging such a scan with `LIMIT` and `OFFSET` lost a fifth of the rows, and repeated others.

**Cause.** DuckDB turns a list of five or more constants into a join, and a plan with a join takes rows as threads bring them.
`= ANY(list)`, which is how drivers pass lists, `<> ALL(list)` and `IN (SELECT ...)` are joins from the start, and did the same.

**Fix.** A scan that reaches the client through only such joins is read by one thread. Turning DuckDB's `IN_CLAUSE` pass off as well was tried, but each row was then compared
with the whole list, and an independent test of the fix ran into the time limit.

**Cost.** An export that filters by a long list, `ANY` or a subquery has one thread.

**Test.** `PlanningTest.AScanWithAListKeepsItsOrder`.
