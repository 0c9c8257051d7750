# Rows, unions and the default of `lead` were cast wrongly

Found by an independent test of clients. 0.2.0 has all of these, and each gave a wrong answer with no warning.

| Form | Cause in DuckDB | Now |
|---|---|---|
| `(key, time) IN (($1, $2))` found nothing | inside a row, a quoted value makes text of the column | each part is compared in the column's type |
| `(int_value, key) = (4.4, 'k')` matched 4 | the optimizer undoes a row's cast on the constant | the cast is hidden from it |
| `max` over `SELECT value ... UNION ALL SELECT $1` was that of the texts | the same, in a set operation | refused if the text reads as that type, since the column's type is settled before Weir sees the plan. A label such as `'total'` still works |
| `lead(time, 1, '2024-05-02')` was read in UTC | that cast is bound apart from the session | every cast of a plan is bound again. Before, only those on one side of a join were |
| `instant <= ANY (SELECT DATE '...' FROM ...)` was decided in UTC | its statistics cast a column's bounds apart from the session | that pass is off. Weir's tables have no statistics for it |
| `lag(int_value, 1, value / 2)` rounded its default | it is cast to the values' type | refused |
| `(a, b) NOT IN (SELECT ...)` gave no row once the subquery had a NULL | one flag stands for all NULLs | NULLs equal each other, as the manual says of rows. A plain `IN` in a `WHERE` clause was right, and is unchanged |
| `(a, b) <> ANY (SELECT ...)` | each column is compared alone | refused |

SQL's own answer for `NOT IN` would need each row compared with every row of the subquery that has a NULL, and would differ from what the manual promises for other comparisons of rows.

A later independent test found three more:

| Form | Cause | Now |
|---|---|---|
| The quoted value still made text through `VALUES`, a CTE or `LIMIT` | the check looked only at a branch's own select list | it follows the column to where it is made |
| A row with a NULL was `IN` a subquery in a select list, and not in `WHERE` | only the first let NULLs be equal | such a match is NULL, as in SQL |
| A recursive sum that started at `0.0` was rounded at each step | the steps are cast to the first rows' types | a value that the cast changes is refused, also in a list. A double or ten decimals take any value: a test of the first fix had compound interest refused. Refusing by type, as PostgreSQL does, would also refuse a date plus a day |

**Fix.** `comparisons.cc`, `row_tests.cc` and `set_operations.cc` in `sql/engine`. **Cost.** Planning binds each cast again. A group by a date part always uses a hash table.

**Tests.** `test_rows` in `tests/test_postgresql_differential.py`, and `test_what_duckdb_would_get_wrong_is_refused_with_the_cause` in `tests/test_postgresql_forms.py`.
