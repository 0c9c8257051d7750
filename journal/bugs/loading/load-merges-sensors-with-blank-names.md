# Blank, rounded and one-sign names merged sensors

Found by an independent test of the clients. A device named only in its first row, `7.35999e+17`, `NULL`, and a column
of `+` and `-` each put two sensors into one series. `#M1` in a row that was commented out became a sensor.

**Cause.** Only a row with all its names blank was doubted, and only a capital `E+`. `-`, `NA` and `None` never counted
as words.

**Fix.** A blank stops the load in any column of names that has names elsewhere. So do a word for a missing cell, any
rounded number, and a comment mark. In a column of one word, a missing-cell word counts as a second name if the two have
about as many rows, or the word is `+`.

**Cost.** A column of names that is meant to be partly blank needs `--tag-column`.

**Test.** `tests/test_load_cases.py`, the cases named `names`.
