# The load dropped a series that said only None

- **Found by:** An independent test of clients.
- **Showed as:** An Alarm column was `None` for a whole month's file. None of it was stored, so the last month's alarm seemed to stand for good.
- **Cause:** `None` counted as a missing number, unless its series had another text in that file.
- **Fix:** The load stops at such a series, and asks for `--text-column` or `--float-column`. `NaN`, `N/A`, `null` and `-` say that there is no value, and still give no sample there.
- **Undone:** Storing it as text unasked. A test of that fix showed a dead sensor's `None` replacing its true readings.
- **Open:** Both options are for a column, so neither suits one such sensor in a column of many. Letting `--stray-text` settle it was undone: given for another cell, it replaced or dropped that series unasked.
- **Cost:** A file with such a dead sensor needs `--float-column`.
- **Test:** The cases "texts:" with `None` in `tests/test_load_cases.py`.
