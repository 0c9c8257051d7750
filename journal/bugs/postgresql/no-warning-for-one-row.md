# No warning of a silent source, if the client asked for one row

Found by an independent test of clients: asyncpg's `fetchval` gave a sum of 10 for a true 100, without the warning that `fetch` got.

**Cause.** Notices came only with the worker's last frame, which a client with a row limit never reads.

**Fix.** They come with the columns, and again before any batch for which a further source has been pinned. No cost.

**Test.** `test_a_client_that_asks_for_one_row_is_told_of_a_silent_source` in `tests/test_sql_clients.py`.
