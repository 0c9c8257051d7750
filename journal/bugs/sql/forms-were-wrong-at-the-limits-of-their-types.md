# Forms of SQL were wrong at the limits of their types

An independent test of clients [found five](duckdbs-later-tests-showed-wrong-forms.md). Reading DuckDB's source for each, and its later fixes, showed the rest. 0.2.0 has them all.

| Showed as | Cause | Now |
|---|---|---|
| `fill` went on from 19 and 5 to -23, gave 2,147,483,655 between an unsigned 10 and 4, and could not tell times 100 ns apart. With the same order in its call and its window, it ended the worker | Its sums swap the two points, wrap, and round to doubles first | `library_fill_mends.cc` works it out from exact differences. A value that its type cannot hold is NULL |
| `mode` and `entropy` took each NaN for another value, `list_distinct` kept them all, and `histogram` counted them as a number | Maps that compare floats as C++ does | Refused when a NaN comes. No sample is one |
| `ILIKE` took a NUL for an escape. `ESCAPE '%'` was ignored at a pattern's end, and `ESCAPE 'X'` in `ILIKE` | NUL stands for no escape, and the pattern is lowered first | Refused |
| `'é' GLOB '?'` was false | It goes by bytes | It goes by characters |
| `date_diff`, `date_sub`, `date_trunc` and `time_bucket` wrapped around for dates that are hundreds of thousands of years away | Unchecked sums | Dates and lengths beyond 50,000 years are refused there |
| As `VARIANT`s, 256 was less than 1 | They are compared by their bytes | Comparing, sorting, grouping and aggregating them is refused |
| `sum` of 128-bit integers, a difference of unsigned ones, and a cast from `BIGNUM` wrapped around | Unchecked sums | Refused |
| The cosine of a list of zeros, or of huge numbers, was -1 | NaN was clamped | NaN, and the right value |
| A correlated subquery with the largest `LIMIT` and an `OFFSET` had no rows | Their sum wrapped | Right |

**What was not taken.** DuckDB's `mode` for other types would count NaNs rightly, but has no code for a moving frame, so every moving `mode` of floats would have paid for it.
A check of dates in the plan would have hidden `time_bucket` from the code that runs it at the replicas, so it is inside the functions.

A test of this fix found `fill` of integers one too low over an order of doubles: 0.3 is a little under 3/10, and the rise was cut. A rise that is whole but for
such last digits is now rounded. Cosines had become 40 times slower, since each number was fetched as a `Value`; they are now read in place.

**Cost.** A `mode` with a few NaNs among its values, which was right, is refused too, as are `list_intersect` with a NaN and `count` of a `VARIANT`. `fill` of floats may differ in its last digit.

**Tests.** `tests/test_sql_limits.py`.
