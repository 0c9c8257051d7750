# The webhook never heard of most office nodes' alarms

**Found by** a second independent test of the clients.

**Symptom.** With the webhook on two nodes, as the manual advises, an alarm of a third node reached nobody.

**Cause.** A node passed on the chains' alarms and that a node was down, but not the other nodes' own.

**Fix.** It passes those on too, with that node as the subject. They are also in its `weir_alarm` metric and its log.

**Test.** `tests/test_stuck_office_node.py`.
