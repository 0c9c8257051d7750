# A short export looked whole

**Found by** a review of the manual's caveats.

| Showed as | Cause | Fix |
|---|---|---|
| A large CSV, Arrow or Parquet answer had no notice of a silent source | A `UNION` reached that source only after the header had left | Its sources are pinned before the first row. One that a join chooses cannot be, so a notice that still comes late cuts the answer |
| pandas read the CSV of a query that had failed half way | It ended after a whole row | It ends with the error, in a quote that is never closed |

**Cost.** A `UNION` with a `LIMIT` now needs all of its sources.

**No bug.** A sum over a halted source is the true sum of what has arrived, and comes with its notice. To refuse it would stop all reading during an outage. Bills, which must be whole, are refused.

**No possible fix.** A node that dies cannot mark its CSV, and CSV has no end mark that could be missing. HTTP reports that cut.

**Tests.** `test_a_header_has_the_notices`, `test_an_error_in_mid_stream_leaves_no_whole_answer`.
