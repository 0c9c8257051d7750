# Over PostgreSQL, some names mean another column

An independent test of clients found three kinds. All are open: each is a rule of DuckDB's binder, which runs after Weir's rewriting of a statement.

| Statement | Gives | Why no rewrite was made |
|---|---|---|
| `time::time AS "Time" ... ORDER BY time` | the order of the clock, since names ignore case | The parsed statement does not say which names were quoted, and grouped statements that now work would fail |
| `floor(value / 50) AS value ... HAVING floor(value / 50) >= 2` | too few rows, since `value` is the alias there | Putting the alias in that expression's place is wrong inside an aggregate, or if `value` is grouped by too. Only the binder knows which |
| `time::date IN (SELECT time FROM hot)`, where `hot` selects `time::date` | wrong rows, since the cast's column has another name and `time` is the outer row's | Naming the cast makes it an alias, which brings in the second fault |

- **Test:** `test_a_name_means_the_column_that_it_does_in_postgresql`, expected to fail.

What is left open here, and its expected failures, were settled [later](../../postgresql-answers-or-refuses.md).
