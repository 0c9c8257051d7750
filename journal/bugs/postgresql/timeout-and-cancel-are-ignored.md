# `statement_timeout` and a cancel were ignored

Found by an independent test of clients. The timeout never fired while rows flowed. Neither ended a statement that waited for a worker. A cancel
also killed the connection's other cursors.

**Cause.** The deadline was looked at only after 100 ms without a frame. A cancel was a separate path, which killed all workers that the session had.

**Fix.** One function says whether a statement may go on, and why not. It is asked every 50 ms, whether the statement waits for a worker, waits for rows or gets them.

**Cost.** A cancel takes up to 50 ms.

**Tests.** `tests/test_sql_clients.py`: `test_statement_timeout_ends...` and `test_a_cancel_ends_the_wait...`.
