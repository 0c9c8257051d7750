# PostgreSQL's port answers as PostgreSQL does, or refuses

**Problem.** The port rewrote words and left the rest to DuckDB. The manual listed 14 silent differences, and the known issues seven more: a name that meant
another column, a cast without its operand's name, an amount that was a cent short. None gave an error, and a person who knows PostgreSQL has no reason to read such a list.

**Choice.** Each listed difference is answered as PostgreSQL does, or refused. There is no setting, since a setting is found only by those who need it least. `/` of two integers
kept its fraction until [later](bugs/postgresql/sqlalchemy-floor-division.md). Equality is promised for what the differential test covers, and no further.

## Names

An [earlier entry](bugs/postgresql/names-bind-as-in-duckdb.md) held that only DuckDB's binder knows enough. What it knows is the columns in scope, and those can be worked out from the parse tree,
if a view or table function is bound once on trial. Folding unquoted names in the parser tells which names were quoted.

| Option | Why not |
|---|---|
| Replace the binders for `HAVING` and `ORDER BY` in the library | Another private fork of DuckDB |
| Give every item a private alias, and resolve all names ourselves | It needs the same scopes, and ends DuckDB's aliases in `WHERE`, which PostgreSQL refuses and so cannot contradict |
| Refuse whenever an alias is spelled like a column | `avg(value) AS value` and `AS "Time"` are what dashboards send |

Reading the binder showed a case that nobody had reported: `SELECT time::date AS "Time" ... GROUP BY "Time"` grouped by the instant.

## Numbers

DuckDB's decimals have a fixed scale within 38 digits, so the scale of a quotient had to be chosen.

| Decimals | Gains | Costs |
|---|---|---|
| 18 | any `time_ns` fits before the point | `floor(3 / 7.0 * 7)` is 2, where PostgreSQL, which keeps 20 there, has 3. That is silent |
| **20** | PostgreSQL's digits for every quotient from 0.0001 on | `time_ns / 1`, and `time_ns` compared with a quotient, are errors |
| 24 | the same from 1e-8 on | microseconds since 1970 no longer fit |

The quotient is first rounded to the decimals that PostgreSQL would choose for these operands, so later steps round as they do there. With one seed of three, the differential test found
`floor(a / b * b)` off by one for a quotient of 0.000096. That is the limit in the table, and the manual states it.

Three things followed that I had not expected:

- Once `round` of a float took halves to even, `round(avg(n))` of 2 and 3 became 2. So a mean of exact numbers had to become a decimal too.
- `extract(hour ...)` as a decimal would have made `extract(hour ...) // 8` keep its fraction. It is a 128-bit integer, which is sent as `numeric`, and `//` of fractions is refused.
- DuckDB divides 128-bit numbers bit by bit. Times for 2 million samples, the best of seven on a busy machine:

| | 0.3.0, in floats | Decimals, first try | With the compiler's 128-bit arithmetic |
|---|---|---|---|
| `sum(value * (time_ns / 1e9))` | 7 to 12 ms | 1,782 ms | 39 ms |
| `sum((int_value / 1000)::int), sum(ceil(int_value / 7))` | 10 to 15 ms | 752 ms | 92 ms |
| `sum(round(value::numeric, 2))` | 214 to 290 ms | 309 ms | 68 ms |
| `sum(int_value / 1000)` | 8 to 12 ms | 20 ms | 20 to 29 ms |

Exact quotients of every row thus stay several times slower than floats. A cast to `float` brings the old speed back.

## Formats

PostgreSQL reads a text by its format very leniently: it skips signs and blanks, and takes `20` for the year 20. Copying that would copy its guesses. The reader here takes only a text that plainly fits,
and the test mangles texts at random and demands the same time or an error. That found years before 1900, for which ICU's zones and PostgreSQL's differ by minutes, so those are refused.

## A row tested against a subquery

`(a, b) NOT IN (SELECT ...)` with NULLs could be answered by two further correlated `EXISTS`, which would run the subquery three times in every such statement. A NULL is refused as it is met instead, which costs nothing.
