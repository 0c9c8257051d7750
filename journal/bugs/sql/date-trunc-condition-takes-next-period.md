# `date_trunc(unit, time) <= X` took in the next period's first sample

Found by an independent test of SQL: October's sum had 2,977 quarter hours, not 2,976.

**Cause.** DuckDB 1.4.4's `DateTruncSimplificationRule` rewrites the condition to `time <= next start`.

**Fix.** The rule is taken out before each plan is optimized. So that such a condition does not read the whole history, the scan takes
a range from it that is a day too wide on each side, and the condition itself stays above the scan.
A later DuckDB was no way out: its makers publish the C++ headers on npm only up to 1.4.4.

**Cost.** An aggregate under such a condition runs at the asked node, not at the replicas.

**Test.** `PlanningTest.AConditionOnATruncatedTimeStopsBeforeTheNextPeriod`.
