# `BST` and `'1M'` were taken once they had a cast

Found by independent tests of SQL and of clients. `values_at(TIMESTAMPTZ '... BST')` gave the value of Bangladesh time, `INTERVAL '1M'` a minute, and
`time_bucket('1 day', time, 'BST')` Bangladesh's days. In a column of texts, the zone that one named was applied to the next that named none.

**Cause.** The checks looked at literals in the bound plan. A table function's arguments are values by then, and texts from rows were never seen.
DuckDB's cast keeps one calendar for a whole vector, and does not set its zone back.

**Fix.** The casts themselves check each text (`sql/duckdb_repairs/casts.cc`), and so do the functions that take a zone. Texts that may name a zone are cast one at a time.
DuckDB has no public way to replace a cast that an extension has registered, so that one file is compiled without access control.

**Found on the way.** `AT TIME ZONE 'UTC+10'` meant UTC+1, and is refused. For `time IN (SELECT ...)` and `= ANY(...)`, DuckDB binds its cast apart from the session,
and so took local times for UTC; that cast is bound again. `epoch_ms(n)` and `make_timestamp_ns(n)` were taken for local times in a session with a zone, and now need `AT TIME ZONE 'UTC'`.

**Cost.** Casting a column of texts to times is several times slower. `strptime` checks a zone only at the end of a single format.

**Tests.** `ExactnessTest.AnUnclearZoneOrLengthIsRefusedInEverySpelling`, `TheZoneOfOneTextDoesNotPassToTheNext`, `AListOfLocalTimesIsInTheSessionsZone`, `AClockOfUtcIsNotTakenForALocalOne`.
