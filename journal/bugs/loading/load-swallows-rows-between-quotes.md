# Two stray quotes swallowed the rows between them

Found by an independent test of the clients. A comment `"new pipe` in row 1 and `valve 3"` in row 20 left 1 reading of
20, with exit 0.

**Cause.** The check looked only at the second line of a quoted cell. It wanted all its cells and an unpadded time in
the usual column, and knew only `\n`.

**Fix.** A cell of several lines stops the load if any of its lines has several cells, one of them a time. Rows that are
skipped are checked too.

**Cost.** A true text of several lines with a date and a delimiter on one of them needs `--text-column`.

**Test.** `tests/test_load_cases.py`, the cases named `quotes`.
