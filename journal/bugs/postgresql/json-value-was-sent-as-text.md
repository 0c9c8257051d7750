# A JSON value was sent as `text`

- **Found by:** An independent test of clients.
- **Showed as:** SQLAlchemy's `tags['site']`, and `tags->'site'` in psycopg, gave `"North"` with its quotes, so a later merge matched nothing.
- **Cause:** Columns were described by DuckDB's type id, which is that of a text for JSON.
- **Fix:** PostgreSQL's clients are told `json`. Over HTTP it stays a text, as released.
- **Cost:** A program that decoded the text itself must add `::text`. The changelog says so.
- **Test:** `test_a_json_value_*` in `tests/test_postgresql_forms.py`.
