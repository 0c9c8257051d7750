# `weir load` read a period as an offset from UTC

Found by an independent test of the clients. `2024-01-15 08:00-09:00` was stored at 17:00 UTC.

**Cause.** A period was noticed only if the next row's adjoined it and was as long.

**Fix.** A time with neither seconds nor a `T`, and a minus after it, must prove its offset (`load/periods.h`): `--zone`
has it, or the file's offsets are real ones, an hour apart at most, and stay while the clock moves.

**Cost.** A file with one such clock time throughout, such as `00:00-05:00`, needs `--zone`.

**Test.** `tests/test_load_cases.py`, the cases named `period`.
