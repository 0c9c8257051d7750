# The load's new checks stopped it at ordinary files

An independent test of those checks found these. Each had loaded before them.

| It stopped at | Cause | Fix |
|---|---|---|
| An empty Point beside a `--tag-column` | No cells passed for whole numbers | It skips an empty column |
| `Time zone: CET (times in UTC+00:00)` under `--zone UTC` | An offset beside a name was taken for that zone's usual one | After "times in", it is the zone of the times, and must fit exactly |
| Hours 1 to 12 of one column, then those of another | The rows seemed to go back, as under a 12-hour clock | A row that fills only columns which its sensor has not had begins a block |

- **Undone:** Letting `Asset ID,Name`, `UUID,Name` and `Tag` beside a numeric Channel or Device through. A test of that fix lost half of two meters' readings: the file of one of an asset's
  sensors looks the same, and overwrote the other's. So the load asks, and either option that it names works.
- **Test:** The cases "sensors:" in `tests/test_load_cases.py`; `test_a_title_that_agrees_*` and `test_a_second_columns_rows_may_begin_again` in `tests/test_load_times.py`.
