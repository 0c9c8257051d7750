# An open cursor could not be fetched, closed or rolled back

Found by an independent test of the fixes to SQL, while other clients held the node's memory for SQL clients.

**Cause.** The cursor's batch had used up the connection's own 64 KiB, so even `ROLLBACK` needed room in the common pool. The optional buffer of a `FETCH` could also take the part of the pool that is kept for running statements.

**Fix.** A connection's rows have 64 KiB of their own, apart from its statements. The optional buffer leaves that part of the pool alone.

**Cost.** Up to 64 KiB more for a connection. While half of the pool is in use, a large `FETCH` is not held back, so an error may follow its first rows.

**Test.** `test_an_open_cursor_works_and_ends_while_others_keep_all_they_may`.
