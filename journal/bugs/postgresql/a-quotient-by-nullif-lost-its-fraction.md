# A quotient by `nullif` lost its fraction

**Found by** an independent test of clients. `100 * hits / nullif(count(*), 0.0)` gave 55, where PostgreSQL gives 55.55.

**Cause.** DuckDB's `nullif` keeps the type of its first operand. PostgreSQL's gives it the type in which the two are compared. That began to show when integers were divided as integers.

**Fix.** On PostgreSQL's port, an integer that is compared with a `numeric` becomes one, and any exact number that is compared with a float becomes a float.

**Test.** `test_nullif_gives_the_type_in_which_it_compares`.
