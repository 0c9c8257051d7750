# Each stopped export left a partial file

Found by an independent test of the fixes to SQL, with `weir query --output` under `timeout`.

**Cause.** Each export has a partial file of its own, so that two may overlap. Nothing removed it after a signal, and no later export reused it.

**Fix.** SIGHUP, SIGINT and SIGTERM remove the file before they end the process.

**Cost.** SIGKILL or a power cut still leaves it.

**Test.** `tests/test_stopped_exports.py`.
