# A time with a zone needed its seconds

- **Found by:** An independent test of fixes to SQL.
- **Showed as:** `TIMESTAMPTZ '2026-01-01 06:00Z'` was refused, though PostgreSQL and Weir's own table functions take it.
- **Cause:** DuckDB's cast reads a zone only after seconds.
- **Fix:** The cast writes out what such a text lacks, as it did for JDBC's `'2024-05-01 +02'`. The manual's caveat is gone.
- **Cost:** Such texts are read by a regular expression, which is slow for a column of them. Others do not reach it.
- **Test:** `test_a_time_with_a_zone_needs_no_seconds`, against PostgreSQL.
