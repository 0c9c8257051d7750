# A heading said `(Z)` or standard time, and `--zone` was obeyed

**Found by** an independent test of the clients. A July file with the heading `Tid (normaltid)`, `Time (standard time)` or `Time (Z)` loaded under `--zone Europe/Stockholm`, one or two hours off.

**Cause.** The check of `--zone` against the time's heading did not know these words.

**Fix.** `Z` in brackets is UTC. Standard or winter time, in English, Swedish or German, stops the load at a row that `--zone` would place in summer time. Titles are left alone, since Windows calls zones with summer time "Standard Time".

**What failed.** An independent test of the fix found that it stopped `Tid (sommartid/vintertid)`, and still loaded `Tid (CET normaltid)` an hour off. Standard time now counts beside a zone's name, and not where a slash gives summer time as the other choice. Leaving it out wherever summer time was named let `normaltid ej sommartid` load an hour off.

**Cost.** A heading with a name from Windows, such as `W. Europe Standard Time`, stops a summer's load, with a message that says how to go on.

**Test.** `test_a_heading_that_names_another_zone_stops_the_load`.
