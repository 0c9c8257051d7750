# `epoch_ms(n)` was taken for a local time

Found by independent tests of SQL, three times. In a session with a zone, the answer was off by the zone's offset, as in 0.2.0.

**Cause.** `epoch_ms(n)` gives the clock of UTC as a plain timestamp, and a cast to an instant reads that as local.

**What failed.** Two fixes followed the value through the plan to such a cast. Each missed some way to get there: a CTE, then windows, lists, structs, dates, `unnest` and the arguments of
`generate_series`, which no plan shows. The second also took the difference of two such clocks for a clock.

Making the function give an instant, or the local clock, needs no check at all. But `epoch_ms(n) AT TIME ZONE 'UTC'`, which is the right way to write it in 0.2.0, would then silently be off by the offset.
A type of its own is dropped by every function that has a fixed result type.

**Fix.** Nothing is followed (`sql/tables/utc_clocks.cc`). Each call is counted as it is bound, and one under `AT TIME ZONE` is taken off again. While any is left, the statement may cast no column of
timestamps, dates or texts to an instant. Casts of constants and of instants, and lengths of time, are not affected.

**Cost.** A statement that shows a bare `epoch_ms(n)` and, apart from that, compares a column of local times with an instant is refused too. The message says to add `AT TIME ZONE 'UTC'`.

**Tests.** `ExactnessTest.AClockOfUtcIsNotTakenForLocalWhateverStandsBetween`, and the two after it.
