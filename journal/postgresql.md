# PostgreSQL's protocol in front of DuckDB

## The problem

The wire protocol is small. What breaks clients is what they ask before the first real query: psql's
`\d` sends half a dozen catalog queries in PostgreSQL's own dialect, with `OPERATOR(pg_catalog.~)`,
`::regtype` and `COLLATE default`; Grafana puts a scalar function in `FROM`.

## Options

| Option | Why not |
|---|---|
| DuckDB's own `pg_catalog` | it does not help with the syntax, and describes DuckDB's types, not those that are sent |
| Recognise each client's queries and answer from a table | breaks with every client release, and a wrong guess is a wrong answer |
| Views and macros in each worker | still needs the syntax rewritten, and every worker pays for them at start |
| **Rewrite tokens in the front end, and prepend the catalogs as common table expressions** | chosen |

Only the last was built. About thirty rules of the form `format_type(_, _)` → a subquery cover psql,
psqlODBC, SQLAlchemy and Grafana's editor. The catalogs are queries over DuckDB's list of views, so a
new table shows up by itself, and they share one table of types with the encoder. The catalog rules
apply only to statements that name a catalog table, so a user's query on samples is not touched by them.

## Refuse what would not be honoured

Accepting every `SET` is the usual way to please drivers. But `SET DateStyle = German` or
`BEGIN ISOLATION LEVEL REPEATABLE READ`, accepted and ignored, gives wrong answers later and
silently. Both are refused, with the reason.

## Wrong guesses

- A list parameter was to be passed as the text of a list, for DuckDB to cast. `x = ANY($1)` does not
  bind while `$1` is text, and the obvious rewrite to `x IN $1` would bind, as a substring test. Each
  use of an array parameter is now wrapped in a cast.
- `~` is a whole-string match in DuckDB. psql's patterns are anchored at both ends and did not notice,
  but its `!~ '^pg_'` did: `\dn` listed `pg_catalog`.

## Operators that the two dialects read differently

`key ~ 'breaker'` found 1,253 series and `key ~ ('breaker')` none, because the rewrite wrapped only a literal. Finding
where an operand ends needs a parser. So `~` is now replaced by another operator of the same precedence, which is a macro
in the worker. `LIKE` and `SIMILAR TO` have no such twin, and still need the end of their pattern.

About 170 expressions were then run on a real PostgreSQL and on Weir. Those that silently lost rows or digits were
mended, and docs/use/postgresql.md lists what remains. `/` stays true division: `sum` of a BIGINT is a `numeric` in PostgreSQL
and an integer in DuckDB, so integer division would have cut `sum(energy) / 1000` where PostgreSQL does not. The same run
showed DuckDB taking `BST` for Bangladesh and `01/02/24` for the year 1, which every port now refuses.

Npgsql's start-up statements were taken from its sources at 4.0.17, 4.1.14, 6.0.11, 8.0.7 and its main branch, and
DBeaver's from its own, and run as they stand. Neither program was run. Npgsql orders enums by a bare `oid` that DuckDB finds
ambiguous, so a query that names `pg_enum` is answered with no rows.

JDBC's `getImportedKeys` failed before it asked about keys: it reads `max_index_keys` from `pg_settings`, which was DuckDB's. Calling every method of
`DatabaseMetaData` in JDBC 42.5.5 found six more that failed, and two whose empty answer had one column instead of their own. All that the driver implements now work.

## Nanoseconds in arguments

`values_at($1::TIMESTAMPTZ)` gave the sample before the one asked for, since a cast rounds to the microsecond. Removing the cast, as was done for literals, mends
only that spelling: a declared parameter type, a second cast and `- INTERVAL 1 HOUR` round too. So the odd nanoseconds are taken out of the text before DuckDB sees it,
and added to the argument's result. That is right for casts, zones and intervals. Elsewhere, as in `least`, the argument is refused.
