# A revoked token's PostgreSQL script went on

Found by an independent test of access. After the revocation, a `FETCH` gave its rows, and `SELECT error(...)` quoted a sample that was written later.

**Cause.** The token was checked for each message, and after a query had started without an error. A script is one message.

**Fix.** It is checked before every statement, and again before a query's first rows or its error leave. HTTP already did so. No cost.

**Test.** `test_a_revoked_script_gets_neither_a_cursors_rows_nor_an_error` in `tests/test_sql_clients.py`.
