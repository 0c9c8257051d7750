# The loader shifted a column that said UTC

**Found by:** An independent test of the clients, as a lead.

**Symptom:** Two exports were loaded with one `--zone Europe/Stockholm`. One had the column `Time (UTC)`, and all its rows were stored an hour or two early, with exit 0.

**Cause:** Only the cells were searched for a zone.

**Fix:** The load stops if a heading of the date or the time says UTC or GMT, and the zone has another offset. At first only the two ends of one name were searched, and an independent test found six other forms. A name such as `UTC+1` stops nothing, since people also write it for a clock that follows summer time.
Titles above the table are free text, and are not searched.

**Test:** The cases "zone:" in `test_load_cases.py`.
