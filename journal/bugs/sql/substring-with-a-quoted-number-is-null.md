# `substring(key, 1, '4')` was NULL over PostgreSQL

Found by an independent test of the fixes to SQL. 0.2.0 answered it.

**Cause.** The refusal of `substring`'s patterns replaced any text after a comma or `FROM` with `error(...)`. That has the type of NULL, so DuckDB took the call for NULL without making it, and a real pattern was not refused either.

**Fix.** Only the second argument can be a pattern, and not if a number follows it. The error has a type. `IS DISTINCT FROM` and lists inside the first argument are left alone.

**Tests.** `test_substring_*` in `tests/test_postgresql_forms.py`.
