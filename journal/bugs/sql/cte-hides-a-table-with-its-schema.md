# `public.samples` meant a CTE named `samples`

Found by an independent test of the fixes to SQL. 0.2.0 gave the same wrong answer.

**Cause.** The PostgreSQL port dropped `public.`, and a bare name means a CTE first.

**Fix.** After a `WITH`, the schema of one of Weir's tables becomes DuckDB's `main`.

**Test.** `test_a_table_with_its_schema_is_not_a_cte_of_that_name`.
