# A computed time argument lost its nanoseconds

Found by an independent test of SQL. `values_at(make_timestamp_ns(N) - INTERVAL 1 HOUR)` gave the sample before, and so did a time from `strptime` or `||`, or any inside `query('...')`.

**Cause.** The code that carries nanoseconds past DuckDB's microseconds went by the statement's syntax, and knew only literals and parameters.

**Fix.** It goes by values. Each argument is wrapped in a scalar function, whose binding evaluates each part and sees where a finer time enters a type that counts microseconds.
Through casts, `AT TIME ZONE` and intervals the rest is added back; anywhere else the argument is refused. No cost.

**Test.** `ExactnessTest.AComputedTimeArgumentKeepsItsNanoseconds`.
