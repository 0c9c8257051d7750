# The load's new checks stopped it at ordinary files

An independent test of those checks found these. Each had loaded before them.

| It stopped at | Cause | Fix |
|---|---|---|
| `Asset ID,Name` or `UUID,Name`, with the first as `--tag-column` | Name passed for a description only beside a tag that is called ID, Tag or the like | Also beside an asset's or object's own ID |
| `--tag-column Tag` beside a numeric Channel or Device, or an empty Point | The check for numbered sensors knew no descriptions | It skips a column that is empty, or has one number for each Tag |
| `Time zone: CET (times in UTC+00:00)` under `--zone UTC` | An offset beside a name was taken for that zone's usual one | After "times in", it is the zone of the times, and must fit exactly |
| Hours 1 to 12 of one column, then those of another | The rows seemed to go back, as under a 12-hour clock | A row that fills only columns which its sensor has not had begins a block |

- **Still asks:** `Serial,Name`, `Site ID,Name` and `--tag-column Meter` beside a numeric Channel. A file of one sensor of a logger, a site or a meter looks the same, and would overwrite
  the next one's. The message names the options for both readings.
- **Test:** "only describes the given" and "may tell apart" in `tests/test_load_cases.py`; `test_a_title_that_agrees_*` and `test_a_second_columns_rows_may_begin_again` in `tests/test_load_times.py`.
