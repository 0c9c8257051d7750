# Two office nodes changed their addresses together

**Found by** an independent test of the operator's tools.

**Symptom.** Two of three office nodes restarted at new addresses. No query worked, whatever the settings said, and `weir node replace` was refused.
A single move stalled in a like way if all three nodes restarted before it was recorded.

**Cause.** The address of a node that was added or replaced came from the directory alone. Only a majority can change the directory, and its members sent to each other's old addresses.

**Fix.** Each node notes what its settings say of such nodes. An address that has changed there since counts over the directory's, until [the next command](a-wrong-address-in-the-settings-hid-a-node.md) for that node. So they move as founders do:
all nodes restart with the new settings. Settings that have merely stayed old still count for nothing.

**What cannot work.**

- Trusting the address in a peer's report, which may come from a drill's copy of the office. So a node that is not restarted still does not find the two that have moved. `test_a_node_that_keeps_running_finds_two_that_have_moved` is expected to fail.
- Letting `weir node replace` try the new address without a leader. This was built. But a node with no quorum cannot tell that the command's token has not been revoked, and must refuse it.

**Cost.** One small file, `addresses`, in an office that has such nodes. A node that lacks it, as on an empty disk or at its first start after an upgrade, goes by the directory.

**Tests.** `addresses_test.cc`, and `test_nodes_that_were_replaced_move_together_by_their_settings`.
