# `weir load` joined a time at midnight to another column

**Found by** an independent test of this release's fixes to the loader.

**Symptom.** In a daily table, or one that begins with many meters at midnight, a column such as `Start` or `End` became the time of day. Rows moved, or a sound file was refused.

**Cause.** Times that were all at midnight counted as dates alone.

**Fix.** They take a clock only from one column that is named as a clock, and never under `--time-column`.

**Test.** "clock: a whole time at midnight takes none from another column" in `tests/test_load_cases.py`.
