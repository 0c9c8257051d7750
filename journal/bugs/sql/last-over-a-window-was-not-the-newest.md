# `last` over a window was not the newest

**Found by** an independent test of the clients. For six series with the values 0 to 99, `last(value) OVER (PARTITION BY key)` gave 25, and `list` was shuffled.

**Cause.** Only aggregates were given their order by time. A window got its rows in the order in which the sort by partition left them.

**Fix.** The same keys now follow a window's own, for `first`, `last`, `list` and `string_agg`. `first_value` and `last_value` are left alone. DuckDB binds both spellings alike, so the binder now notes the name that was written.

- If the frame does not depend on peers, the keys join the window's `ORDER BY`.
- If it does, further keys would change the frame. A hidden `row_number` with the longer keys is added, and DuckDB sorts once for both.
- `OVER ()` must leave its rows in the order of the scan, so the call alone is sorted. So it is if another call sorts the same window further by other keys.

A moving frame of `ROWS` in a window with no keys follows the rows as they come, as before: that is what its frame means.

**What failed.** Sorting each frame for the call alone was right, but a `list` over five seconds of two million rows then took over 30 s instead of one. DuckDB also cannot combine that with `IGNORE NULLS`, so where it is still used, the NULLs are sorted to the other end.

**Cost.** Over two million rows, `last(value) OVER ()` takes 1 s instead of 0.1 s, and `first(value) OVER ()` now holds its rows. A `list` over 200,000 whole partitions takes about 10 s instead of 0.4 s. The other forms that were timed are as quick as before.

**Tests.** In `AggregateOrderTest`: `OverAWindowTheyGoByTimeToo`, `AWindowKeepsItsFramesAndItsOwnKeysComeFirst`, `ThePeersOfALargeWindowGoByTime` and `AWindowOfAllRowsLeavesThemInTheOrderOfTheScan`.

A further cost: a moving `list` beside a window with a finer order sorts each frame. On 500,000 rows an independent test measured 15 to 20 s for 0.6.
