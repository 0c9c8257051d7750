# Lengths of time were averaged and compared wrongly

Found by an independent test of clients. The mean gap of 500,000 samples that were 20 ms apart came out as 0.42 s, and `gap - INTERVAL 4 HOUR > INTERVAL 23 HOUR` held for a gap of a day.
`INTERVAL (n) HOUR` of a column dropped the fraction of n, which was a known issue. 0.2.0 has all three.

**Cause.** All are DuckDB's. Its mean adds the remainder of the division to the quotient. It orders intervals by months, then days, then microseconds, and borrows nothing for a part with the other sign.
Its parser truncates the count, and Weir's check saw only constants.

**Fix.** `sql/duckdb_repairs/intervals.cc` has a mean of its own, and gives an interval one sign wherever DuckDB compares, sorts or groups it, and in the functions that order their arguments.
Giving it one sign where it is made would be simpler, but `'1 month -1 day'` must keep its meaning in a calendar. The count is checked in each row, and a fraction is refused.

**What failed.** At first `min`, `max` and their kin got their arguments with one sign too. A test of the fix found that they then gave `29 days` back for `'1 month -1 day'`. Those four are now Weir's own.

A later independent test found that the edge of a `RANGE` frame over lengths was missed: a moving hour began again at each whole day. It gets one sign too.

**Cost.** Set operations, `quantile_disc`, `mode`, `list_sort` and `list_min` refuse a length whose parts differ in sign. `median` gives its plain form.

**Tests.** `IntervalsTest`, and `test_lengths_of_time` in `tests/test_postgresql_differential.py`.
