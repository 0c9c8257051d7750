# Plain forms of PostgreSQL failed

- **Found by:** An independent test of clients.

| Form | Cause | State |
|---|---|---|
| `FROM generate_series(a, b, '15 minutes')` failed | DuckDB takes a table function's quoted argument for a text | Fixed: the step is cast to an interval (`sql/engine/postgresql.cc`) |
| `$1 * INTERVAL '1 hour'` and `percentile_cont($1)` failed if the parameter had no type, as with node-postgres and asyncpg | Several overloads fit, and DuckDB chooses none | Fixed: it is cast to a float, as in PostgreSQL (`pg/dialect.cc`). The factor is not cast after an operator such as `//`, whose operand it would be |
| `time::time` fails | DuckDB has no cast from an instant to a clock | Open, and not tried: a new cast of `time` must be checked against every rewriting of conditions on it |
| `= ANY('{a,b}')` fails | DuckDB spells lists with square brackets | Open, and not tried: rewriting the text needs the elements' type, which only binding finds |
| SQLAlchemy 2's `a // b` of integers keeps the fraction, and so changed a count | It sends `a / b`, and `/` is [true division](postgresql.md) in Weir | Open. The statement is the same as one written for Weir, whose answer 0.2.0 documents |

- **Test:** The last four in `tests/test_postgresql_forms.py`. Two of them are expected to fail.
