# An arrow in the select list broke one in a condition

- **Found by:** An independent test of fixes to SQL.
- **Showed as:** `SELECT field, tags->'bay' FROM series WHERE db = 'd' AND tags->>'bay' = '1'` failed with a cast error.
- **Cause:** An arrow after a comma may be a lambda's, so later arrows of that item keep DuckDB's low precedence. The last item was taken to run on past `FROM`.
- **Fix:** `FROM` ends it.
- **Test:** `ArrowsTest.NorAfterOneInTheSelectList`.
