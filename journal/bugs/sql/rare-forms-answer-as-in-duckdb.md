# A few rare forms answered as in DuckDB

Found by an independent test of clients, and confirmed against PostgreSQL 15 where that has the form. 0.2.0 has them all. Reading DuckDB's source for each showed the kin in the second column.

| Form | Its kin | Cause | Fix |
|---|---|---|---|
| `round(145 / 1000.0, 2)` gave 0.14 | `trunc(0.29, 2)` of a float gave 0.28, and `round_even` missed halves | DuckDB multiplies by a power of ten | `engine/rounding.cc` goes by the fewest digits that read back the same, as a cast to a decimal does |
| `median` of two intervals gave the shorter | | it does not interpolate them | the mean of the middle two |
| `'0.123456789 hours'` was 3 ms short | `'2 hours -00:30'` was negative, `'01:30:00 ago'` positive, and `'0.05 months'` one day | its reading of texts | `tables/length_text.cc` reads them as PostgreSQL does |
| an instant less `'1 day 1 hour'` was an hour off across a change of the clocks | `'1 month -1 second'` from 1 March ended on the 28th, in any zone; a day that ended in the repeated hour ended in its first run; series of instants | it takes hours off before days, and leaves the choice of run to ICU | months, days and the rest are added in turn, through the same cast that reads a local time |
| `x <> ALL(list)` was true for a list that is NULL | `NOT x = ANY(list)` | its parser unnests the list | such a list counts as one NULL |
| `count(b)` and `b IS NULL` saw a row that an outer join had not found | `count(b.*)`, `(x, y) IS NULL`, and over PostgreSQL `FROM unnest(...) x` | it makes a struct of the NULL columns, and its parser takes `count(b.*)` for `count(*)` | the table's rows get a further column that is true, and the struct is NULL without it |

## What failed on the way

- Taking a row whose columns are all NULL for a missing one would miscount a real row of NULLs, hence the further column.
- `count(b.*)` was first spelt with `COLUMNS`, which DuckDB refuses in `HAVING`, and twice in one expression.
- A column without a name is named by its expression, so mending the expression renamed it. The comparison with a plain DuckDB showed that, and such columns now get their old names first.
- A median of Weir's own copied its lengths for each frame of a window, and an independent test took it past 2 GiB with 40,000 rows. It is now the mean of two of DuckDB's discrete quantiles.
- The same test found that a `LATERAL` aggregate lost its row of nothing: DuckDB leaves that to the outer join. That also made NULL of the 7 in `LEFT JOIN LATERAL (SELECT 7, max(x) ...)`, and lost rows under
  `HAVING max(x) IS NULL`, in 0.2.0 too. `engine/correlated_totals.cc` now always makes the row, as DuckDB does for `count` (`test_a_correlated_aggregate_has_a_row_of_nothing`).
- Refusing a series that goes back by days and hours left the repeated hour, so Weir makes series of instants itself.

**Cost.** `round(1.005::float, 2)` is now 1.01. Beside an outer join, a whole row is refused inside a subquery or after its columns were grouped, and so is `count(b.*)` if a column is named `b` too.
In that test's single runs, a series of days in a zone took 20 µs a row, 40 times as long as before; `trunc` of a float that needs no cut took 20 times as long, and reading an interval's text 7 times.

**Tests.** In `tests/test_postgresql_differential.py`, the five from `test_quotients_are_rounded_by_their_digits` on; in `tests/test_postgresql_forms.py`, `test_a_form_that_postgresql_lacks` and the two after it.
