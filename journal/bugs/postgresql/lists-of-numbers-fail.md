# asyncpg and node-postgres could not pass lists of numbers or times

Listed in [spec-check.md](../../spec-check.md), and seen again by an independent test of clients: `time_ns = ANY($1)` was an error.

**Cause.** An array without a stated type was always one of text. For any other kind, asyncpg first asks the catalogs, with a query that DuckDB cannot run.

**Fix.** A cast gives the type. Otherwise the statement is described on trial, with `IN ($1)` for `= ANY($1)`, which shows what the elements are compared with. asyncpg's query is answered by a short one.

**Cost.** Preparing such a statement takes one more exchange with a worker.

**Test.** `test_lists_without_a_type_hold_what_they_are_compared_with` in `tests/test_postgresql.py`.
