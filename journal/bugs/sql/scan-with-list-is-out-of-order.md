# A scan with a list or a subquery was out of order

Found by independent tests of SQL, twice. Paging such a scan with `LIMIT` and `OFFSET` lost a fifth of the rows, and repeated others.

**Cause.** DuckDB turns a list of five or more constants, `ANY`, `ALL` and each subquery into a join, and promises no order for a plan that has one. Order was lost in four ways:
threads race, a small chunk is held back to be merged with a later one, the optimizer makes the scan the side that is built into a table, and some kinds of join shuffle the rows of a chunk.

**What failed.** The first fix gave one thread to a scan that the final plan showed below such a join, which mended only the first way. Turning the `IN_CLAUSE` pass off had each row compared
with the whole list, and ran into the time limit. A sort for every such statement would have ended the streaming of exports that filter by a list.

**Fix.** `sql/pushdown/scan_order.cc` notes which scans have the promise before the optimizer runs, so the plan that it picks has no say in that. Afterward, each join above such a scan has its rows
numbered and is followed by a sort, unless it is one of two kinds that keep rows in place: a hash join that only tests rows, or a join with one row. Those get their rows in single file.
A kind of join that a later DuckDB adds is therefore sorted, and not trusted.

**Cost.** Such a scan, and each branch of a `UNION ALL` of scans, has one thread. A scan whose subquery refers to its rows other than by equality, or gives it a value, is held in memory for the sort.
So is one that is compared with `> ALL` or the like. `sql.memory` then bounds it.

**Test.** `ScanOrderTest` in `sql/pushdown/scan_order_test.cc`.
