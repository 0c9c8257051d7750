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

A node that stayed away until after that can still bring a token that was both added and revoked after the backup, if it saw only the
first.

**Cost.** If fewer than a quorum have their notes, tokens made after the backup must be made again.

**Tests.** `Access.OneNoteThatMissedARevocation*`, `ASourceThatOnlyTheSettingsName*`, `AWordThatNames*`, `AnUpgradedOffice*` and `AMachineOfAnotherOffice*`.
