# Correlated subqueries answered wrongly

Found by comparing 47,000 random statements of nested subqueries, joins and groupings with PostgreSQL 15. Nine differed. All the causes are DuckDB's.

| Showed as | Cause | Fix |
|---|---|---|
| `EXISTS (... WHERE k IS DISTINCT FROM n)` was false for an n that is NULL | The pass that makes a plain join of the subquery takes the test for `<>` | That pass is off for a statement that has the test |
| The subtotal of a `LATERAL` subquery's `ROLLUP(k)` had a value of k | That pass puts k for the outer column, and another then merges the two, though they are in different grouping sets | The second pass is off |
| `grouping(k)` was NULL in such a subquery's row of nothing | An outer join makes that row | It has its bits |
| `n IN (SELECT ...)` inside a subquery, for an n of the query around it and beside a CTE, got "try again" | An internal error | It is refused, with the advice to use `EXISTS` |

Another 44,000 statements then had no wrong answer.

**Open.** About one in 30,000 of them, with correlated subqueries three deep, ends its worker inside DuckDB, as in 0.2.0. The client gets an error, and no other statement is touched. A plain DuckDB crashes on it too, in `RewriteCorrelatedExpressions`, while it binds and so before Weir sees a plan. Refusing all subqueries of that depth would refuse thousands that it answers rightly. `test_deeply_correlated_subqueries_are_answered_or_refused` is expected to fail.

**Cost.** A correlated subquery beside `IS DISTINCT FROM` keeps the outer rows in memory. A column that is grouped by twice is hashed twice.

**Tests.** `test_correlated_subqueries`, `test_what_duckdb_would_get_wrong_is_refused_with_the_cause`.
