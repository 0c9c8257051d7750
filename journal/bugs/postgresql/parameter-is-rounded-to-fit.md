# A parameter was rounded to fit what it met

Found by independent tests of SQL and of clients:

| Statement | Was rounded because |
|---|---|
| `time_ns < $1` with `1714564800000000000.4` | the test for a fraction went through a double |
| `int_value * 0.1 > $1` with 230.06 | only casts to integers were looked at, not those to decimals |
| `count(*) >= ?` with 24.3, from ODBC | the parameter had been described as an integer, and its text was cast to that |
| `INTERVAL ($1) HOUR` with 1.5 | DuckDB's parser truncates the count |
| `$1::int[]`, a list of `Decimal`, `lag(x, 1, $1)` | no check; ten decimals; no check |

**Fix.** Decimals are counted in the text. A parameter that would be rounded gets a type that holds it, whatever it was described as.
Where no type helps, the statement is refused. So is a text with a clock that meets a date, over HTTP. Making that a timestamp was tried first, but `time::date = $1`
then silently matched nothing for a driver that sends every day with a clock. PostgreSQL's port drops the clock, as PostgreSQL does.

**Found on the way.** `tags['kv'] = 10` held for `'10.4'`, since the text was cast to an integer, and an integer beside a four-byte float had seven digits. Both are now compared in a type that holds them.
`median` and `percentile_cont` of decimals were cut to their scale, and are now doubles. `value * $1` was an error, since `$1` might have been an interval.

**Cost.** Describing a statement binds it once more, if a parameter has no type.

**Tests.** `ExactnessTest.AParameterIsNotRoundedToFitWhatItMeets` and `NoOperandIsRoundedToFitTheOther`; `test_a_parameter_that_was_described_keeps_its_fraction` in `tests/test_postgresql.py`.
