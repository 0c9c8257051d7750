# A month was taken for 30 days, and a CTE that was used twice lost its mends

- **Found by:** An independent test of clients. 0.2.0 has it too.
- **Showed as:** `SELECT time + INTERVAL 1 MONTH, time + INTERVAL 30 DAY` gave the same date twice. So did windows of a day and of 24 hours, as summer time ended.
- **Cause:** The two constants are equal to DuckDB, so it computes the expression once. Several of its passes do that, and the planner of windows cannot be turned off.
- **Fix:** If a plan has two spellings of one length, the later becomes a call that is named for it and is never folded (`sql/duckdb_repairs/equal_lengths.h`). Parameters that are declared as intervals are merged before that, so two such are refused.
- **Also:** A correlated subquery runs once for each distinct outer value, so it merged the two in a column too, as a test of this fix found. A second spelling among those rows is refused.
- **Cost:** A condition with the later spelling is not sent to the replicas, unless it is reckoned from a constant such as `now()`.
- **Test:** `IntervalsTest.LengthsThatAreEqual*`, `test_parameters_that_are_equal_lengths_are_not_merged`.

Asking where else such a call could be lost showed a regression of the earlier mends. Under a `LIMIT`, DuckDB copies a CTE for each use, and looks its functions up again by name. `max` of intervals was then DuckDB's own again,
and `INTERVAL (n) HOUR` failed with "whole_count does not exist". A function that is changed after binding now refuses to be copied, so that the CTE runs once. `IntervalsTest.ACteThatIsUsedTwiceKeepsItsMends` shows it.
