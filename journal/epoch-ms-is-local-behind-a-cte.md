# `epoch_ms(n)` was still a local time behind a CTE

Found by an independent test of the fixes to SQL. In a session with a zone, the answer was off by the zone's offset, as in 0.2.0.

**Cause.** The check that refuses a clock of UTC as a local time saw only through casts, `+` and `-`.

**Fix.** It follows such a clock through any expression that gives a timestamp, and through the columns of subqueries, groups, `VALUES`, unions and CTEs.

**Cost.** It does not follow one through a window function, a list or a struct, or a `date_trunc` to days or longer, which gives a date.

**Test.** `ExactnessTest.AClockOfUtcIsNotTakenForLocalWhateverStandsBetween`.
