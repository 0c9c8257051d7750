# `/sql?timezone=...` was answered in UTC

An independent test of clients read this in the code; it repeats. Days and months were cut in UTC, with status 200.

**Cause.** The name is `time_zone`, and unknown names in the URL are ignored.

**Fix.** `tz`, and any other name that ends in `zone`, is refused. Other unknown names stay harmless, since a missing `paramN` is already an error. No cost.

**Test.** `test_a_misspelt_zone_is_refused_and_not_ignored` in `tests/test_sql_clients.py`.
