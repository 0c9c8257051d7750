# `weir load` dropped the first rows of a log of states

Found by an independent test of the clients. A breaker log with 26 rows in `okt` and 4 in `nov` saved 4 samples, and
exited with 0.

**Cause.** Every row without a number between the header and the first readable time was taken for a row of units.

**Fix.** A row of units must have words above a column of values, and no time-like cell. There are at most three, and
the preview names each. Any other row is data, and so stops the load if its time is bad. A row with a bad time cannot be
the header either, and at most three rows with a time can be titles.

**Cost.** A row of units above nothing but text columns now needs `--skip-bad-rows`.

**Test.** `tests/test_load_cases.py`, the cases named `first rows`.
