# `a AND tags->>'bay' = '7'` was refused

Found by an independent test of clients.

**Cause.** DuckDB's grammar binds `->` and `->>` more loosely than `OR`, because `->` also makes a lambda. The statement was read as `(a AND tags)->>'bay'`.

**Fix.** The parser gets each arrow under the name of an ordinary operator, and the tree gets the arrow back, so that columns keep their names (`sql/duckdb_repairs/arrows.cc`). The tree alone cannot be mended,
because it has no brackets. A `->` that may be a lambda, or whose key is no constant, is left as it is, so that no statement that worked changes its meaning. No cost.

A test of the fix found two statements that it had broken: a lambda as a first argument, and an arrow in the `ON` of a `PIVOT`, which DuckDB's walk of the tree leaves out.

**Test.** `ArrowsTest`.
