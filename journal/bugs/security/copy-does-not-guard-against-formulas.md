# `COPY` does not guard against spreadsheet formulas

Known from the manual, and not changed. `COPY (SELECT '=1+1') TO STDOUT CSV` writes `=1+1`, which a spreadsheet runs.

Quoting does not stop a spreadsheet, so the only guard is to change the text, as `weir query` does with an apostrophe. `COPY` is what programs read back, and the manual of both
releases says that it is exact: a guard would turn a stored `-5 dB` into `'-5 dB` in their data. The server cannot tell who will open the file. The manual sends spreadsheet users to `weir query` and the console.

No spelling serves both. A spreadsheet and a CSV parser read the same cell from the same bytes, quoted or not, so any bytes that keep the one from running `=1+1` give the other a different text.
A program that reads the file back and a person who opens it send the same statement. PostgreSQL's own `COPY` is exact for that reason, and no document of Weir's says otherwise. So this is no bug.
Each way to export that is meant for people has the guard.

`test_psql_copies_awkward_text_out_whole` in `tests/test_postgresql.py` shows that `COPY` is exact.
