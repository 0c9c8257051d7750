# A filtered follower ended at a node of 0.4.0

**Found by** an independent test of an earlier fix. In a rolling upgrade, a follower of one source was told that its mark was of another history.

**Cause.** Its cursor had an entry for the unread source, which 0.4.0 does not know.

**Fix.** At such a node the follower drops those entries. A missing entry means the start there too. An entry for a source that could not be asked at `--since now` stays, and is still refused.

**Test.** `test_a_cursor_that_leaves_out_a_source_serves_at_a_node_of_0_4_0`.
