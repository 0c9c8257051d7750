# `weir load` refused an InfluxDB 1 export for a field such as `boot_time`

**Found by** an independent test of the clients.

**Cause.** The search for a second column of times ran before the file was known to be such an export, whose time is always `time`.

**Fix.** It is skipped there. The load still asks about a column such as `id`: an export that was not grouped by every tag has the other tags as columns, and they would merge series.

**Test.** "influx 1: a field that holds a time" in `tests/test_load_cases.py`.
