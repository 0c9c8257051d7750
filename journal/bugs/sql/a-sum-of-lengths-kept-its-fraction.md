# A sum of lengths kept its fraction

**Found by** an independent test of an earlier fix. `sum(length('abc')) / 2` was 1.5, where PostgreSQL gives 1.

**Cause.** Such functions give a `bigint` in DuckDB, whose sum is a `numeric`.

**Fix.** Lengths, positions and differences of dates are `integer` on PostgreSQL's port.

**Open.** `generate_series` still gives `bigint`. It is a table function, and needs a cast by the types of its bounds, which has not been tried. `test_a_sum_of_a_series_is_divided_as_an_integer` shows it.

**Test.** `test_a_sum_of_lengths_or_days_is_divided_as_an_integer`.
