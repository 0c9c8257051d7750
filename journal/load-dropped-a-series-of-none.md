# The load dropped a series that said only None

- **Found by:** An independent test of clients.
- **Showed as:** An Alarm column was `None` for a whole month's file. None of it was stored, so the last month's alarm seemed to stand for good.
- **Cause:** `None` counted as a missing number, unless its series had another text in that file.
- **Fix:** In a series with no readings, `None` is a text. `NaN`, `N/A`, `null` and `-` say that there is no value, and still give no sample there.
- **Cost:** A dead sensor that a script wrote as `None` throughout a file gets texts, unless `--float-column` or `--integer-column` names it.
- **Test:** The case "texts: None alone" in `tests/test_load_cases.py`.
