# The load left out a part of the time

- **Found by:** An independent test of clients.
- **Symptom:** `Date,Hour,kWh` with one row a day was stored at midnight, and `Date,Time,Millitm,...` at whole seconds, with exit 0. The hour or the milliseconds became a field.
  Only rows that then shared a time stopped the load.
- **Cause:** A column was weighed as a part of the time only if its cells were spelt as clocks, or it was called Time or the like.
- **Fix:** `check_time_parts` in `load/time_columns.h` stops the load if the times lack that part, and a column of such a name has whole numbers in its range.
  It does not join them: hour 1 may begin at 00:00 or at 01:00, and a daily table's Hour may be that of its peak.
- **Cost:** Such a daily table needs an option. A column under another name, such as `ms`, which also heads durations, is still a field.
- **Test:** `test_a_column_with_a_part_that_the_times_lack_stops_the_load` in `tests/test_load_times.py`.
