# A column's name failed the load half-way

Found by an independent test of the clients. With `C:\ free GB` in the second file, the first was saved and the plant
then refused the second.

**Cause.** The check looked only for a backslash at a name's end.

**Fix.** Each field's name is spelled as line protocol and read back by the plant's own parser, in both kinds of CSV.

**Cost.** None.

**Test.** `tests/test_load_cases.py`, the cases named `field name`.
