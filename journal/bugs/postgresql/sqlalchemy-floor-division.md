# A quotient of integers kept its fraction

- **Found by:** An independent test of clients. SQLAlchemy 2's `n // 2 == 1` counted the row 2, and not the row 3.
- **Cause:** For integers SQLAlchemy 2 sends `a / b`, since PostgreSQL drops the fraction. Releases up to 0.4.0 promised that `7 / 2` is 3.5 on this port, and no server can give both answers.
- **Fix:** The port divides as PostgreSQL does. For that, a sum of short integers is a `bigint`, and `round`, `trunc` and `sign` of an integer are no integers.
- **On the way:** Changing the operator itself would have changed DuckDB's macros, such as `wavg`. So only a `/` in the client's statement is replaced.
  The column `energy` was a `bigint`, so a bill's `energy / 1000` would have lost its fraction without a word. On this port it is now a `numeric`.
- **Not chosen:** Going by the client, or by the statement's spelling: people write the same bytes by hand. A setting would be found only by those who know of the difference.
- **Cost:** A program that relied on the fraction, as in `count(*) / 60` or `time_ns / 1000`, must write `60.0`. Drivers give `energy` as a decimal. HTTP is as it was.
- **Tests:** `test_integers_are_divided_as_in_postgresql` against a real server, `test_a_parameter_divides_by_its_type`, `test_readings_and_duckdbs_macros_keep_their_fractions`.
