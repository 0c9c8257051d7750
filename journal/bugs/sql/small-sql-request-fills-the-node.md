# One small request took gigabytes in the node itself

Found by an independent test of access, in five ways: wide rows as JSON, a long `NULL` text in `COPY`, a long setting pasted in many times,
a binary `numeric` of ten bytes that has 131,000 digits, and refused time zones, whose names the zone library keeps for good.
By the code, an error's text, the columns' names and prepared statements had no bound either.

**Cause.** `sql.memory` counts only the worker. A batch was bounded in rows, and nothing that the node held for a client was counted.

**Fix.** A worker cuts its batches to 1 MiB, refuses a row over 16 MiB, and shortens errors. All that a client holds in the node (its message, prepared
statements, portals, savepoints and the batch on its way out) is charged to an `Allowance`: 64 KiB of its own, and the rest from a pool of the node, half of which is only for statements that are running.
The rows of a cursor past its time limit are freed within a second. Settings, the `NULL` text and a number's digits have limits, and the zone library is
asked only for zones that have a file.

**Cost.** A row over 16 MiB, such as a `list()` of a million values, is refused. Wide batches are encoded twice. A read token that fills the pool on purpose
can make large statements and answers fail with 503 on that node, as it can by keeping all workers busy; writes and replication do not use the pool.

**Tests.** `tests/test_sql_clients.py`, from `test_a_wide_answer...` to `test_refused_time_zones_are_forgotten`.
