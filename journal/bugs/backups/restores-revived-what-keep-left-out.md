# A restore revived what `--keep` left out

Independent tests of the operator's tools found three faults.

**How it showed.** One machine's note had missed a revocation, and brought the token back on all nodes. A source that only the settings
named was enrolled again with its revoked key. And `--keep s01`, meant for a source, revived a token of that name.

**Cause.** Any one note outranked the list, though a revocation is sure to reach only one node of each quorum. The list covered only the
backup's sources, and looked each word up among all kinds.

**Fix.** The list is kept in the data folder, and the node takes no part until it has heard enough. If a quorum remembers, the list is
dropped, so that one restored node revokes nothing in a sound office. Otherwise all that it does not name is revoked everywhere. The list
covers the settings' sources. A word that names two things is refused.

A second tester found that a machine's note was merged whatever office it was from, and that all offices that began under 0.1.0 trusted
each other's notes. Such a note now counts at a restore only if the node has the backup's address and all its changes, and an empty node
drops it when it joins a running office. Two such offices at the same addresses can still be mistaken, if one's changes include the other's.

A test of that fix found four holes. A node that started seconds late brought back a token that the list had never seen. A returning node's
higher counts undid a revocation made after the restore. The machines of a drill passed for the office's own. And a node that was restored
after the office's first command was taken for a rival, since `--keep` had lowered the version. So the list now stays in the office's access
for good, with a count above all earlier ones; a note counts only at the backup's address and with the backup's list; and the version is
put back once the list is in force.

**Cost.** If fewer than a quorum have their notes, tokens made after the backup must be made again.

**Tests.** `Access.OneNoteThatMissedARevocation*`, `ASourceThatOnlyTheSettingsName*`, `AWordThatNames*`, `ANodeThatComesLate*`, `TheMachinesOfADrill*`, `AnUpgradedOffice*` and `AMachineOfAnotherOffice*`.
