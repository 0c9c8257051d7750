# An export with a join on keys was cut

**Found by** an independent test of an earlier fix. The CSV of a `UNION` with `key IN (SELECT ...)` ended in an error while a source was silent.

**Cause.** The sources of a scan with any join filter were not noted beforehand, so the notice came after the header.

**Fix.** Only a filter on `source` keeps them from being noted.

**Test.** `test_a_header_has_the_notices`.
