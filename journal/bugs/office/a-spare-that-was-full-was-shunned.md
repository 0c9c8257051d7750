# A spare that had been full was shunned for good

**Found by** an independent test of the operator's tools.

**Symptom.** A spare node's disk filled just as a chain was to move there. Once room was freed, nothing moved and no alarm said why, until the spare was restarted.

**Cause.** The spare went on reporting its failed copy after the move was cancelled, and no move goes to such a node. Only the removal of an old copy cleared that, which waits for three open replicas.

**Fix.** A node forgets the failure of a copy that it no longer holds: after 3 s if it lacked room, which the planner checks by itself, and otherwise after a minute.

**Cost.** A move to the only spare, if that is broken, is tried again each minute.

**Test.** `MovesInAnOffice.OneThatFailedOnAFullDiskBeginsAgainOnceThereIsRoom`.
