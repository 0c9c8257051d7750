# The load took titles for the header or the table

An independent test of clients found both.

| Showed as | Cause | Fix |
|---|---|---|
| Under `Start date;2024-01-01` and the header `Period;kWh`, readings went to a field called `2024-01-01` | The lowest row that names a time was the header, and the true one passed for units | If that row looks like a title and another could be the header, the load asks for `--header-line` |
| Under `Exported;2024-04-10 08:00`, a table with units was all bad rows. With `--skip-bad-rows`, only the title was stored | A dated row was a title only if a header that names the time stood right above the data | Units may lie between, and the first row as wide as the data is a header too |

The load also stops if at most three rows fit the header and ten or more do not, whatever `--skip-bad-rows` says, until `--header-line` is given.

- **Test:** The cases "titles:" in `tests/test_load_cases.py`.
