# A sum of lengths kept its fraction

**Found by** an independent test of an earlier fix. `sum(length('abc')) / 2` was 1.5, where PostgreSQL gives 1.

**Cause.** Such functions give a `bigint` in DuckDB, whose sum is a `numeric`.

**Fix.** Lengths, positions and differences of dates are `integer` on PostgreSQL's port.

`generate_series` has the type of its bounds there. In FROM, that takes an overload for `integer` bounds, since DuckDB casts them before a table function sees them.

**Cost.** A product of such numbers can now overflow, as in PostgreSQL.

**Tests.** `test_a_sum_of_lengths_or_days_is_divided_as_an_integer`, `test_a_sum_of_a_series_is_divided_as_an_integer`.
