# `weir load` merged the series of an InfluxDB 1 export without `tags`

**Found by** an independent test of this release's fixes to the loader.

**Symptom.** In `name,time,kwh,sensor`, two meters became one series.

**Cause.** Every column of an export had become a field, though only one with a `tags` column lists its tags there.

**Fix.** An export without that column has its tags found as in any other file.

**Test.** "influx 1: without a list of tags, a tag has a column" in `tests/test_load_cases.py`.
