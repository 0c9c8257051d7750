# The status was well while a node copied

**Found by** an independent test of the operator's tools.

**Symptom.** A node was started on an empty disk. For the whole copy, `weir status` exited with 0 at every node, at the office and at a plant. The manual has the operator go by that before stopping the next node, which then made the chain unreadable or stopped writes.

**Cause.** A gated node that is catching up raises no alarm, and the command went only by alarms and chain states.

**Fix.** It lists each replica that is not open as `NOT READY`, and exits with 1. A fourth copy that joins is left out. A plant's status has `nodes_not_ready`, from the reports that its nodes already exchange.

**Cost.** The command also exits with 1 for a moment at each restart, election and end of a move.

**Test.** `tests/test_status_command.py`.
