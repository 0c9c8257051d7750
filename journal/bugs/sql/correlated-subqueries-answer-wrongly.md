# Correlated subqueries answered wrongly

Found by comparing 47,000 random statements of nested subqueries, joins and groupings with PostgreSQL 15. Nine differed. All the causes are DuckDB's.

| Showed as | Cause | Fix |
|---|---|---|
| `EXISTS (... WHERE k IS DISTINCT FROM n)` was false for an n that is NULL | The pass that makes a plain join of the subquery takes the test for `<>` | See below |
| The subtotal of a `LATERAL` subquery's `ROLLUP(k)` had a value of k | That pass puts k for the outer column, and another then merges the two, though they are in different grouping sets | The second pass is off |
| `grouping(k)` was NULL in such a subquery's row of nothing | An outer join makes that row | It has its bits |
| `n IN (SELECT ...)` inside a subquery, for an n of the query around it and beside a CTE, got "try again" | An internal error | It is refused, with the advice to use `EXISTS` |

Another 44,000 statements then had no wrong answer.

## Found later

Two independent tests of SQL found that the first fix above was too narrow. 0.2.0 has all of these.

| Showed as | Cause | Fix |
|---|---|---|
| `EXISTS (... WHERE t.key <> o.key AND t.value > o.value)` found no row, with no NULL anywhere | The same pass changes the conditions one by one, and keeps them changed if it then gives up | It now takes only equalities, and in a plain `EXISTS` also `<>` |
| `t.x = o.x AND t.y = o.x` beside `o.y` got an internal error | It counts the conditions, and not the columns that they cover | It checks that each is covered once |
| `NOT (a = b OR (a IS NULL AND b IS NULL))` passed rows with one NULL | A rule makes `IS NOT DISTINCT FROM` of it | The rule applies only to a whole condition of `WHERE` or `ON` |
| A `WITH` query that refers to an outer query mixed that one's rows, if a further correlated subquery read it | That subquery does not tell its rows apart by the outer values | It is refused with the cause. Of 1,400 random statements of that form, nearly three quarters were wrong or failed |
| A recursive query now and then stopped after its first rows (the random statements) | It does not wait for a CTE that only a correlated subquery in its steps reads | It waits for all |
| About one statement in 30,000, with subqueries three deep, ended its worker | DuckDB loses count of a reference's depth as it binds, looks the column up in vain, and reads through a null pointer | The lookup is checked, and the statement is refused with the cause |

No hook reaches the crash, which comes before Weir sees a plan, and refusing all subqueries of that depth would refuse thousands that are answered rightly. Turning the pass off would keep all outer rows of a plain
`EXISTS` in memory. But the library calls its own functions through the dynamic linker, so `engine/library_mends.cc` takes the place of those at fault.
Another 22,000 random statements, 8,500 of them up to four deep, then had no wrong answer and no crash.

Taking those two short cuts out altogether made joins of 300,000 rows pair them all, as an independent test found (`test_a_join_does_not_pair_all_rows`).

**Cost.** A subquery that refers to its query in any other way keeps the outer rows in memory. A column that is grouped by twice is hashed twice. The replaced functions must be compared with each new release of DuckDB.

**Tests.** `test_correlated_subqueries`, `test_a_subquery_with_several_conditions_on_its_query`, `test_equal_or_both_null`, `test_a_correlated_cte_is_refused_*`, `test_a_recursive_query_waits_*`, `test_a_reference_that_duckdb_loses_is_refused_and_ends_no_worker`, `test_what_duckdb_would_get_wrong_is_refused_with_the_cause`.
