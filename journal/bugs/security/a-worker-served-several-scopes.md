# A SQL worker served several scopes

**Found by:** A review of two leaks that had been mended one by one.

**Symptom:** No further leak was known. But a worker's memory held the names and rows of other tokens' statements.

**Cause:** A statement got the worker that had been used last.

**Fix:** A worker belongs to the scope of its first statement. Another scope gets a new process, in place of the one that has been idle longest.

**Cost:** A scope's first statement waits for a worker to start. With more scopes in use than `sql.workers`, many do.

**Test:** `test_a_worker_serves_only_one_scope`.
