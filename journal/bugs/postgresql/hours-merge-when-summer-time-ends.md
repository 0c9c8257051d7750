# Hourly groups merged when summer time ended

Found by three independent tests, of SQL, billing and clients. In a session's zone, `GROUP BY date_trunc('hour', time)` gave 24 rows for a day of
25 hours, one with double the energy. `max(time) - min(time)` over that day was 24 hours.

**Cause.** DuckDB rebuilds the instant from the local clock, and takes the second 02:00. `date_diff('hour', ...)` truncates in the same way.
Its `-` counts local days, and an interval's day is 86,400 seconds everywhere else.

**Fix.** `sql/duckdb_repairs/calendar.cc` replaces these. The start of an hour is the instant less what the clock shows past the hour, and a difference
is the time that passed. PostgreSQL does the same.

**Cost.** `date_trunc` to hours converts each time twice.

**Test.** `PlanningTest.TheTwoHoursAtTheEndOfSummerTimeStayApart`.
