# Plain forms of PostgreSQL failed

- **Found by:** An independent test of clients.

| Form | Cause | State |
|---|---|---|
| `FROM generate_series(a, b, '15 minutes')` failed | DuckDB takes a table function's quoted argument for a text | Fixed: the step is cast to an interval (`sql/postgresql/postgresql.cc`) |
| `$1 * INTERVAL '1 hour'` and `percentile_cont($1)` failed if the parameter had no type, as with node-postgres and asyncpg | Several overloads fit, and DuckDB chooses none | Fixed: it is cast to a float, as in PostgreSQL (`pg/dialect.cc`). The factor is not cast after an operator such as `//`, whose operand it would be |
| `time::time` failed | DuckDB has no cast from an instant to a clock | Fixed on both ports: it is bound as `time::timestamp::time` (`sql/duckdb_repairs/clock_casts.cc`), so no rewriting of conditions meets a new cast |
| `= ANY('{a,b}')` and `'{a,b}'::text[]` failed | DuckDB spells lists with square brackets | Fixed: the first becomes `IN ('a', 'b')`, whose texts take their type from the other side, and the second a list's text (`pg/array_text.cc`). Other comparisons, such as `< ANY`, need the cast |

- **Test:** In `tests/test_postgresql_forms.py`, `test_a_factor_or_a_fraction_needs_no_type` and those beside it. `test_an_array_as_a_text` and `test_the_time_of_day_of_an_instant` compare with PostgreSQL.
