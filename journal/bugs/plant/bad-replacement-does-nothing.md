# A bad replacement did nothing

- **Found by:** Comparing 21,000 statements of some 400 shapes with PostgreSQL 15. 0.2.0 has it too.
- **Showed as:** `regexp_replace(key, ' ', '\ ')` left the key as it was, and so did a replacement that names a group which the pattern lacks.
- **Cause:** RE2 rejects such a replacement, and DuckDB does not ask.
- **Fix:** It is refused. RE2's own check is not exported, so Weir counts the groups itself, and takes a bracket inside a class for one.
- **No bugs:** The other differences were of dialect, and are in [the manual](../../../docs/use/postgresql.md#the-dialect). A `RANGE` frame over clocks counts an interval's days, which PostgreSQL ignores.
- **Test:** `test_an_unclear_form_is_refused` in `tests/test_postgresql_forms.py`.
