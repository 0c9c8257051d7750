# `ROLLBACK TO SAVEPOINT` undid no `SET`

Found by an independent test of clients: a time zone that was set after the savepoint stayed, so days were cut elsewhere.

**Cause.** Savepoints were ignored, as if a connection that only reads had nothing to undo. So was the `AND CHAIN` of `COMMIT`.

**Fix.** A savepoint keeps the settings, and an unknown one is an error. `AND CHAIN` begins the next transaction. No cost.

**Test.** `test_rolling_back_to_a_savepoint_undoes_a_set` in `tests/test_sql_clients.py`.
