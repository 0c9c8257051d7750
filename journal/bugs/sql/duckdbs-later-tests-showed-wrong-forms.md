# DuckDB's later tests showed further wrong answers

An independent test of clients ran on Weir the 2,100 queries that DuckDB has added to its own tests since 1.4.4, and compared the answers. 0.2.0 has all of these.

| Showed as | Now |
|---|---|
| Under `WITH RECURSIVE`, a `UNION` that does not read itself kept repeated rows, and rounded its second branch | It is a plain union, and a value that would be rounded is refused |
| `round(567.5, -3)` was 0 | The decimal is widened first |
| `skewness` of equal values was NaN, which passes any test for "more than" | NULL |
| An ASOF join tested `a.v <> b.v` on the nearest row, where a farther one may be meant | Only a tolerance is taken, for which both meanings agree. Other such conditions are refused |
| `rank`, `cume_dist`, `nth_value` and their kin took wrong rows with an `ORDER BY` inside the call | Refused. `first_value` and `last_value` stay, unless they ignore NULLs: 1,500 random frames of those were right |
| `printf('%,.0f', -5)` gave 18,446,744,073,709,551,611 | Refused, as it is without the comma |
| `histogram` lost counts if a bound was given twice | Refused |

`time_bucket` of six hours in a zone cuts at 01:00 in summer. That is DuckDB's documented grid of equal buckets, which 0.2.0's manual promises, so it stays. The manual says how to cut by the clock.

The same run showed forms that were [wrong at the limits of their types](forms-were-wrong-at-the-limits-of-their-types.md).
Three more differ from later releases in what they mean, and stay too: names before a window function's arguments are ignored, two equal windows over `uuid()` are worked out once, and `COLUMNS(* REPLACE ...)` repeats a column of `USING`.

A newer DuckDB mends some of these, but not all, and Weir uses its planner's own classes, which 1.5 has changed.

**Tests.** `test_what_duckdb_would_get_wrong_is_refused_with_the_cause`, `test_a_form_that_postgresql_lacks`, `test_a_union_that_does_not_read_itself_is_a_plain_one`,
`test_an_asof_join_that_cannot_test_its_condition_is_refused`, `test_quotients_are_rounded_by_their_digits`.
