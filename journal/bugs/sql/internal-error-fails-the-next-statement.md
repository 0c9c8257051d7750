# After an internal error of DuckDB's, the next statement got 503

Found by an independent test of SQL.

**Cause.** Such an error leaves DuckDB unusable, so the worker ends once it has sent the error. The node had put it back among the idle ones by then, and could give it the next statement before it was gone.

**Fix.** The error has a code of its own between worker and node, and the node ends that worker itself. The client still gets 503 for the statement that failed. No cost.

**Test.** `test_one_statements_internal_error_does_not_fail_the_next` in `tests/test_sql_clients.py`.
