# Forms written for PostgreSQL silently gave other answers

Found by two independent tests of clients, and listed in [spec-check.md](spec-check.md).

| Form | Cause | Now |
|---|---|---|
| `SIMILAR TO '[[:alnum:]_]+'` | the class's `]` ended the brackets | classes, and `]` as a first member, are read |
| `extract('second' ...)`, `date_part('sec', ...)`, `date_part($1, ...)` | the rules matched fixed words | one macro decides by the unit's value |
| `SELECT generate_series(1, 24)`, `FROM generate_series(...) t` | DuckDB gives a list, and a struct | rows, and a column `t` |
| `date_trunc('day', timestamp) < '... 12:00'` | DuckDB gives a date, so the text lost its clock | a timestamp |
| `tags::text` | DuckDB's spelling of a map | JSON, as announced |
| psycopg 2's `'\x00ff'::bytea` | DuckDB's escapes | hexadecimal |
| `substring(text FROM '7')` | read as a position | refused |
| any query with the word `pg_enum`, or of 17 other catalogs | answered with no rows, unread | they are empty tables. Only a query of catalogs that then fails is taken to have no rows |
| `public.latest.source`, `current_setting($1)` (pandas) | errors | answered |
| JDBC's `setDate`, and a JVM zone of whole hours | errors | answered |

`7 / 2`, `1 / 0`, the order of NULLs, `round` of a float, `varchar(n)` and negative indexes stay as in DuckDB. The manual of two releases says so, and changing them would silently change the
answers of programs that follow it.

**Test.** `tests/test_postgresql_differential.py` sends seeded statements to Debian's PostgreSQL and to Weir. No cost.
