# A few rare forms answer as in DuckDB

Found by an independent test of clients, and confirmed against PostgreSQL 15 where that has the form. They are open: no fix has been tried.

| Form | Answer | Cause |
|---|---|---|
| `round(145 / 1000.0, 2)` | 0.14 | a quotient is a double, and the nearest one lies below the half |
| `median` of an even number of intervals | the lower of the middle two | DuckDB does not interpolate them |
| `'0.123456789 hours'` | 3 ms short | it reads six decimals of a unit |
| an instant less `'1 day 1 hour'`, across a change of the clocks | an hour from PostgreSQL's | it takes the hours off before the days |
| `x <> ALL(list)` for a list that is NULL | true | it takes that for an empty list |
| `count(b)` and `b IS NULL` of an outer join's whole row | as if the row were there | it makes a struct of the NULL columns |

**Test.** `test_a_rare_form_answers_as_in_sql` in `tests/test_known_bugs_of_sql.py` is expected to fail.
