# A restored office called its old addresses

An independent test of the operator's tools found it.

**How it showed.** Two nodes had once been moved by command. Restored on new hosts, the office answered 503 for ever.

**Cause.** Only nodes that no command had touched took their addresses from the settings.

**Fix.** On a new machine whose own address differs from the backup's, `weir restore` makes every node that the settings name take its
address from them. On the same machines the settings may be the stale side, so nothing changes there.

**Cost.** None.

**Test.** `test_an_office_whose_nodes_had_moved_is_restored_at_new_addresses`.
