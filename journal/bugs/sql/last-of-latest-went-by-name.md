# `last` over `latest` went by name

**Found by** an independent test of the clients. `SELECT last(value) FROM latest` gave the value of the last name, and not the newest. So did `values_at`, and a `UNION ALL` with either lost its order by time.

**Cause.** Tables with one row for each series were taken to have no time to go by.

**Fix.** Those that have `time_ns` go by it. In a join with samples, where both sides are read, the samples still lead.

**Tests.** `NewestOrderTest`.
