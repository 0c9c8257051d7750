# A heading said `(Z)` or standard time, and `--zone` was obeyed

**Found by** an independent test of the clients. A July file with the heading `Tid (normaltid)`, `Time (standard time)` or `Time (Z)` loaded under `--zone Europe/Stockholm`, one or two hours off.

**Cause.** The check of `--zone` against the time's heading did not know these words.

**Fix.** `Z` in brackets is UTC. Standard or winter time, in English, Swedish or German, stops the load at a row that `--zone` would place in summer time. Titles are left alone, since Windows calls zones with summer time "Standard Time".

**Test.** `test_a_heading_that_names_another_zone_stops_the_load`.
