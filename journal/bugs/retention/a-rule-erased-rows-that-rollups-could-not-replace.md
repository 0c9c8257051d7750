# A rule erased rows that its rollups could not replace

**Found by** an independent reading of the manual's promises. Under `+rollups`, one request that was saved twice, a late write or a delete made `trend` refuse that time for good, once the rows had gone.

**Cause.** An annex was a function of its own file. A summary that another file or a deletion touches cannot be used, and nothing looked for those before erasing.

**Fix.** Thinning checks the new summaries against the whole history. The rows of those that a reader cannot use stay in the annex, as a span of their own. A trend that the rollups cannot give reads them.
Release 0.4.0 skips the new field, so no format level is needed.

**What was rejected.** Keeping those rows as single summaries takes about 250 bytes of memory for each when a track is read. Dropping the overwritten rows makes an annex wrong for any reader who lacks the later file.

**What cannot be mended.** A write or delete that comes after the rows were erased needs the value that it replaces. An edge inside a quarter hour needs rows that the user asked to erase.
The rows of a seam are not read from an annex, since they count only as far as the old history's erased rows allow.

**Cost.** About three quarter hours of a series stay for each touch. Thinning reads the times of all files that overlap, which are all later files if one device always stamps 1970. A trend over kept rollups reads them twice.
Two replicas that spare different rows upload two objects.

**Test.** `KeptRollups.GiveEveryTrendOfWholeQuarterHours`, `LastCopy.ARuleSparesARepeatedSampleThatItsRollupsCannotReplace`, and `test_a_rule_keeps_the_trend_of_repeats_late_writes_and_deletes`.
