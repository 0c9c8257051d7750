# Idle or slow clients stopped all SQL on a node

Found by two independent tests, of clients and of SQL. Sixteen connections that had read one row in a transaction, or that read an export slowly, made
every other statement fail with "all 16 SQL workers are busy", with no end.

**Cause.** A worker that was killed at its time limit kept its place until its client came back. A client that asks for one row never reads the end of the answer,
so it kept its worker. The PostgreSQL port had no timeout, and `idle_in_transaction_session_timeout` was accepted and ignored.

**Fix.** The pool frees the place when it kills the worker. A small answer's end comes with its rows, and is taken at once. That setting works, and a client
that stalls in the middle of a message is cut off after the time limit, or two minutes if that is longer.

**Cost.** An idle connection wakes once a second.

**Tests.** `tests/test_sql_clients.py`: `test_a_client_that_asks_for_one_row_keeps_no_worker` and the two after it.
