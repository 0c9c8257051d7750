# `weir load` read `CET` as winter time in July

Found by an independent test of the clients. `2024-07-15 12:00:00 CET` was stored at 11:00 UTC, even with `--zone CET`,
where SQL means 10:00. So was a bare time with `--zone cet`.

**Cause.** `CET` and `EET` were fixed offsets, except as `--zone` in capitals.

**Fix.** On a day of summer time, such a cell stops the load unless `--zone` says which is meant. `--zone cet` is
`--zone CET`.

**Cost.** A file that writes `CET` for +01:00 all year needs `--zone +01:00`.

**Test.** `tests/test_load_cases.py`, the cases named `CET`.
