# A quotient of `lag` or of a `USING` column lost its fraction

**Found by** an independent test of the clients. `100 * lead(x, 1, 0.0) OVER (...) / 8` gave 37, where PostgreSQL gives 37.5. So did a `USING` column of an integer and a `numeric`. Quotients of `sum(ntile(...))`, `sum(grouping(...))` and `json_array_length` kept a fraction that PostgreSQL drops.

**Cause.** Whether `/` drops the fraction goes by the types of its operands, and DuckDB gives these forms other types than PostgreSQL does.

**Fix.** On PostgreSQL's port, the values of `lag` and `lead` get the type in which they compare with the default. A `USING` column of an integer and another kind of number gets the type of both. The three counts are `integer`.

**What would not do.** Rewriting the name of a `USING` column before binding misses `*`, and breaks `GROUP BY`, as the types are not known then. So the join's binding is changed, and only where the types differ in this way.

**What failed.** The first fix merged the column even where its side already had the wider type, so `GROUP BY` no longer took it for that side's, and an `ASOF RIGHT JOIN` gave the other side's value. An independent test of the fix found both; `test_it_is_still_the_column_of_a_side_that_has_that_type` shows them.

**Cost.** Where the column is widened, `SELECT x ... GROUP BY a.x` is refused. Group by `x`.

**Tests.** In `test_postgresql_forms.py`, against a real PostgreSQL: `test_lag_and_lead_have_the_type_of_their_default_too`, `test_a_column_of_using_has_the_type_of_both_sides` and `test_counts_that_are_integers_in_postgresql_divide_as_such`.
