# The column of doubt changed rows, and missed some steps

**Found by** a test of [that column](a-sum-skipped-withheld-meters.md) with a meter whose total was withheld. A `sum` above `UNION`, `EXCEPT` or `INTERSECT` changed their rows. A sum was still too low after `VALUES`, `unnest` in `FROM`, `UNPIVOT` or a tiered `CASE`. `arg_max`, `bool_and` and lists of quantiles skipped the meter.

**Cause.** The set operations compared the further column too. The random statements had missed that, since none of their bills was withheld. And each list was the wrong way round: a step or an aggregate that was not named counted as harmless.

**Fix.** The column enters only steps that are known to ignore it. Past any other, each NULL counts as withheld if a doubt reaches the step. `UNION` becomes `UNION ALL` and `DISTINCT`, and `DISTINCT` keeps the doubt of any of the equal rows, so both stay exact. Every aggregate is NULL, except counts, lists, and `first` and `last` where the withheld value does not order the rows.
A plain `UNPIVOT` drops the row itself. Keeping it would change the rows, and no NULL is left to count, so such a statement is refused when it meets a withheld value.

**Cost.** After `EXCEPT` or `INTERSECT`, a NULL from an outer join in a column of totals also makes the sum NULL.

**Test.** `withheld_test.cc`. Its random statements are compared with the same over a copy of the bills, which gets no further column.
