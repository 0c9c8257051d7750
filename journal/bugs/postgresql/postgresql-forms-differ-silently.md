# Forms written for PostgreSQL silently gave other answers

Found by three independent tests of clients, and listed in [spec-check.md](../../spec-check.md).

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
| `ORDER BY generate_series(...)` | the key stayed a list | it sorts |
| `generate_series(date, date, '1 hour')` missed an hour as summer time ended | DuckDB gives timestamps | instants, in a session with a zone and for a step with hours or less. In any other case the rows are the same, so the type stays as in 0.2.0 |
| `percentile_disc(0)` in descending order gave the least value | DuckDB negates the fraction | the greatest. A zero that is no plain constant is refused |
| `corr` and `regr_slope` of a flat series passed `> 0.9` | NaN is greater than any number | NULL, on every port |
| `int_value % 1000::numeric`, `floor(int_value)` | they went through a double | exact, on every port |
| `extract(epoch ...)` times two `numeric` factors overflowed | 26 of 38 digits were decimals | a float, as in 0.2.0 |
| asyncpg refused an integer for `n % $1` | the parameter was announced as text | announced as `numeric`, and still bound as what it meets. As an integer, the driver would cut a fraction |
| a JVM zone of `GMT+05:30` | DuckDB's ICU has no fixed zones but whole hours | [any offset is taken](offsets-were-no-session-zones.md) |

**What stays.** `7 / 2`, `1 / 0`, the order of NULLs, `round` of a float, `varchar(n)`, negative indexes, NULLs in rows, regular expressions, `format`, and the ten decimals of a bare `numeric` answer as in 0.2.0.
Its manual gives each of these answers in so many words, and 0.1.0's gives division, NULL order and `numeric`. So two programs send the same bytes and need different answers: one that follows that manual,
and one that was written for PostgreSQL. PostgreSQL's answer would silently change the first one's results, and a refusal would stop it. The promise that was made decides, so these are no bugs.
The same holds for the rows that the manual has gained since, such as `date AT TIME ZONE` and the operators of lists: 0.2.0 promises DuckDB's dialect for all that its own table does not name, and gave those answers.
`test_a_form_keeps_the_answer_that_earlier_releases_promised` holds Weir to it.

**Test.** `tests/test_postgresql_differential.py` sends seeded statements to Debian's PostgreSQL and to Weir. `tests/test_postgresql_forms.py` has asyncpg's case.

**Cost.** The changelog lists the answers whose type has changed.
