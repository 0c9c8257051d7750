# The loader shifted a column that said UTC

**Found by:** An independent test of the clients, as a lead.

**Symptom:** Two exports were loaded with one `--zone Europe/Stockholm`. One had the column `Time (UTC)`, and all its rows were stored an hour or two early, with exit 0.

**Cause:** Only the cells were searched for a zone.

**Fix:** The load stops if a heading of the date or the time says UTC or GMT, and the zone has another offset. At first only the two ends of one name were searched, and an independent test found six other forms.

**Again.** A later test of clients found that `Time (Europe/Stockholm)`, `Time (CET)` and `Time (UTC+1)` still gave way to `--zone UTC`. `stated_zone.h` now holds each against `--zone`.
People write `UTC+1` for a clock that follows summer time too, so an offset fits a zone that has it in any season, or a fixed one an hour east. `UTC+2` with `--zone Europe/Stockholm` therefore loads in January.

**Test:** The cases "zone:" in `test_load_cases.py`, and `test_a_heading_that_*` in `test_load_times.py`.
