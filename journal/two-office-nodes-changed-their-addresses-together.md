# Two office nodes changed their addresses together

**Found by** an independent test of the operator's tools. It is open.

**Symptom.** Two of three office nodes restart at new addresses. No query works, and `weir node replace` is refused, though `office_node_unreachable` advises it.

**Cause, by reading.** The address of a node that was added or replaced comes from the directory, whatever the settings say (`src/office/office.cc`). Only a majority can change the directory, and
its members send to each other's old addresses. Nodes that were never added or replaced follow the settings, and can move together if all nodes restart with the new ones.

A single move stalls in a like way if all three nodes restart before it is recorded. The directory then has no leader, and the command is refused.

**A fix would** let the operator give a node its peers' addresses without a majority, as by letting changed settings win over the directory. Trusting the address in a peer's report is
not enough, since the report may come from a drill's copy of the office.

**Test.** `test_two_of_three_nodes_change_their_addresses_together` in `tests/test_known_bugs_of_office.py` is expected to fail. It passes if only one node moves. It needs real processes, since the simulated network has no addresses.
