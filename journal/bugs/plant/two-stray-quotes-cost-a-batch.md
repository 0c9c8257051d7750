# Two stray quotes cost a whole batch

**Found by** an independent test of an earlier fix. A thousand good lines between two faulty ones were refused, with `dropped=1`.

**Cause.** The search for the end of a text with bare quotes had no bound, and the text counted as one line.

**Fix.** The search ends at 17 sound lines in a row. Each row of a refused text is counted.

**Cost.** A text with bare quotes and that many rows that read as lines has them saved. That was [narrowed later](rows-of-a-long-text-were-saved.md).

**Test.** `test_a_batch_is_saved_and_each_refused_row_is_counted`.
