# A `row_number` with a frame reversed `last`

**Found by** an independent test of the clients. Above a subquery with `row_number() OVER (ORDER BY value DESC ROWS UNBOUNDED PRECEDING)`, `first` and `last` went by that order, and not by time.

**Cause.** DuckDB turns the `ORDER BY` and `LIMIT` of a correlated subquery into a `row_number`, whose order counts. It was told from a statement's own by its frame, which a statement can write too.

**Fix.** The binder marks each window call that a statement has written.

**Test.** `AggregateOrderTest.ANumberingOfRowsIsNoSortWhateverItsFrame`.
