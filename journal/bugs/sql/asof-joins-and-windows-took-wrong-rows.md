# ASOF joins, windows and series took wrong rows

An independent test of clients found the first of each group. Reading DuckDB's source, and comparing 10,000 random ASOF joins with their plain form in PostgreSQL, showed the others. 0.2.0 has them all.

| Showed as | Cause in DuckDB | Fix |
|---|---|---|
| `ASOF LEFT JOIN` with a tolerance dropped some left rows and repeated others, or got an internal error | It marks matches by their place among the rows that matched | `engine/asof_conditions.cc` tests the tolerance after the join. Joins other than inner and left ones are refused with one, and so is any other condition on both sides |
| A NULL time matched the newest row, and a NULL in a second key matched a NULL | It looks for NULLs in the wrong conditions | It is told the right ones |
| `ASOF ANTI JOIN` lost the rows with a NULL | It drops them as it does for an inner join | It runs as a left join, of which the unmatched rows are kept |
| An unmatched row of a right or full one had another row's NULL | It scans into a chunk without clearing that | Each such scan clears it |
| `lag(x, 6) OVER ()` after a filter took wrong rows | It shifts its buffer wrongly if fewer than six rows come at a time | Only a `lag` or `lead` of one row is worked out as rows pass |
| `first_value(x) OVER (ROWS 6 PRECEDING)` gave the very first | It ignores the frame there | Likewise only for a frame that has the first row |
| An ordered `sum` over whole partitions took other partitions' rows, from about a million of them | It numbers them in 16 bits | They are finished 2,048 at a time |
| `count(*)` of a frame that ends before it starts was -1, and `median` a stray number from memory | Only some aggregates check for that | Such a frame ends where it starts |
| A `RANGE` frame that ends at `0 PRECEDING`, or starts at `0 FOLLOWING`, lacked some of the row's peers | It searches only up to the row itself | A frame that has one of them has all |
| `PARTITION BY a, b` took the partitions of `PARTITION BY a, a` | It checks only that the one has the other's columns | The two lists must be the same but for their order |
| After one row's empty series of dates or timestamps, all later rows' were empty | It never clears a flag | Weir's own series of instants makes those too |

No hook reaches most of these, so `engine/library_mends.cc` and `library_window_mends.cc` [take the place of the functions](correlated-subqueries-answer-wrongly.md#found-later) at fault.

A `lag` that kept its rows at first ran after any other window's sort, and so in its order, as an independent test found. `engine/unordered_windows.cc` runs it before.
A later test found the same of a moving mean, `last_value`, `ntile` and their kin, so now every window without an order runs first (`test_nor_does_any_other_kind_of_window`).

**Cost.** A `lag` or `lead` of several rows keeps all its rows in memory, as one with `ORDER BY` does. `ASOF ANTI JOIN` on a computed time compares a row with all that have its key.

**Tests.** `tests/test_postgresql_joins.py`.
