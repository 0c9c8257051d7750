# `weir load` joined a time at midnight to another column

**Found by** an independent test of this release's fixes to the loader.

**Symptom.** In a daily table, or one that begins with many meters at midnight, a column such as `Start` or `End` became the time of day. Rows moved, or a sound file was refused.

**Cause.** Times that were all at midnight counted as dates alone.

**Fix.** They take a clock only from one column that is named as a clock, and never under `--time-column`.

At first any other column of clocks was then stored as text, which a second test showed to be as wrong: `Date,Hour` lost its hours. Now the load stops and asks about such a column.
It does not ask if `--time-column` names whole instants, with offsets.

**Cost.** A daily table that has a column of clock times needs `--text-column` for it.

**Tests.** "clock: a whole time at midnight takes none from another column" and the cases "clock: beside midnight" in `tests/test_load_cases.py`.
