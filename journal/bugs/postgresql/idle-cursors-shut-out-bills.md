# Idle cursors had a quarter's bill refused

Found by an independent test of the fixes to SQL, with 12 idle cursors on trends of up to a million buckets.

**Cause.** A scan holds its edges while its reader is idle. Once a replica had four million, it refused any scan with over 4,096, which is six weeks of quarter hours.

**Fix.** A scan of up to 36,000 edges, which is a year of quarter hours, is always admitted.

**Cost.** Each such scan may hold 2.5 MB beyond the bound. Idle cursors can still have larger scans refused, until `sql.time_limit` ends them.

**Test.** `Scans.ThoseWithManyBucketsAreRefusedWhileTooManyRun`.
