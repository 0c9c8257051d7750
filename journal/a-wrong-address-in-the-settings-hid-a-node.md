# A wrong address in the settings hid an office node, and a right one did not count

**Found by** an independent test of [an earlier fix](two-office-nodes-changed-their-addresses-together.md), which had brought in the first of these.

| Symptom | Cause | Fix |
|---|---|---|
| After a slip in its settings, a node lost a peer that ran where `weir node replace` had put it. Giving the command again did not help | Any changed address outranked the directory's | The directory's is tried first. While the peer is silent, the two take turns |
| Added nodes that moved together were not found by the older nodes | The older nodes' settings had never named them, so their first mention was no change | Until the settings name a node, its first address in the directory stands for theirs |

**What was not done.** Trying every address that the settings have would need no file. But the machine that a node has left may come back under the same name, and would then be taken for it whenever the node is down.

**Cost.** Nodes that have moved together meet after 4 s, and at worst after about 24 s. While its settings have a wrong address, a node can take 8 s longer to see that a peer is back.
A node still takes its own changed settings' word for where it is itself.

**Tests.** `AddressesTest.*`, `test_a_wrong_address_in_the_settings_does_not_hide_a_node`, `test_added_nodes_move_though_the_settings_of_the_others_never_named_them`.
