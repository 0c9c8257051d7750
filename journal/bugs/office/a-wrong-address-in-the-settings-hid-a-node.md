# A wrong address in the settings hid an office node, and a right one did not count

**Found by** an independent test of [an earlier fix](two-office-nodes-changed-their-addresses-together.md), which had brought in the first of these.

| Symptom | Cause | Fix |
|---|---|---|
| After a slip in its settings, a node lost a peer. `weir node replace` with the right address did not help | A changed address counted until the directory had another, and this one was the same | Any later command for that node counts |
| Added nodes that moved together were not found by the older nodes | The older nodes' settings had never named them, so their first mention was no change | Until the settings name a node, its first address in the directory stands for theirs |

**What failed on the way.** Trying both addresses in turn while the peer is silent needed no command. But a second test started the machine that a moved node had left. After a pause it was taken for that node, and in a split both sides had a quorum:
reads went back, and a revoked token worked. That was undone. A node cannot tell a slip from a move whose old machine still runs, so until the command a slip costs it that peer, as it does with a founder. `office_node_unreachable` names the address.

A third test had a node miss a command, and then moved two nodes by their settings. It took the command for the later one when it heard of it, went back to the address that had been left, and the office had no quorum.
Ordering the two by wall time mended that, but a fourth test showed that a fast clock then made a node ignore later commands, and that a founder's first command was not covered.
No clock is used now: a command counts as the earlier one if the node hears of it while it catches up after the change. If it was in fact the later one, giving it again works.
A fifth test had two of four nodes miss a command and hear only each other, so catching up now ends only once a quorum is heard.
It also restored one node from before two moves of a founder, by the settings and then by a command. That node takes its old settings for changed ones, until the command is repeated. This is open: it has no record that tells the two apart.

**Tests.** `AddressesTest.*`, and in `tests/test_office_addresses.py` those of a wrong address, of added nodes, and of the machine that a node has left.
