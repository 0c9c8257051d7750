# A delete counted only the rows of the node that was asked

**Found by:** An independent test of the clients. On a plant node whose full disk had dropped old files, a delete's dry run said 0 samples. With `--confirm` it hid 100, and the audit row said 0.

**Cause:** Queries go to the node that keeps most, but the delete read its own node's store.

**Fix:** Both now read through `Plant::read_whole`. A node that keeps less asks the one that keeps most for the count, and saves the delete itself, so that it expires with its client as before.
The first version waited ten minutes for a peer that had just frozen, as an independent test of it showed. It now waits only while that peer reports.

**Cost:** While a node is down that has files which the others have dropped, a delete of those times gets 503, as a query does.

**Test:** `test_a_node_that_has_dropped_files_answers_with_the_rows_that_its_peers_have`, `test_rows_that_only_a_dead_node_keeps_are_not_left_out`.
