# A restored office called a node's old address

**Found by** an independent test of the operator's tools. **Open**, for nodes that a command had added or replaced.

**Symptom.** A node moved after the backup, and the whole office was restored. Every query got 503, though every node's settings had the new address.

**Cause.** The directory outranks the settings unless a node has seen those change, and its note of that went with the data folder.

**Why it is open.** Settings that differ from the backup may be newer than it, or older than the command. Preferring them would stop the ordinary restore in the second case,
and [could reach a machine that the node has left](../office/a-wrong-address-in-the-settings-hid-a-node.md). That was not tried. [The manual](../../../docs/operate/backup.md#nodes-that-outlast-a-restore) has the way round it.

**Test.** `test_a_restored_office_finds_a_replaced_node_that_has_moved_since`, expected to fail.
