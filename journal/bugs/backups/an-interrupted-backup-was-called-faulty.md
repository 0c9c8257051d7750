# An interrupted backup was called faulty

**Found by** an independent test of the operator's tools, which took the volume away at each change of a run. If the run began a chain again and was cut off in its last four changes, `weir verify-backup` said that `complete-through` was missing. No row was.

**Cause.** That file was written only once the new folder had taken the old one's place. The check also looked for it under the final name, while the folder could still have its temporary one.

**Fix.** It is written into the new folder first, and looked for where the chain lies. It costs one more small write in such a run.

**Test.** `OfficeBackupTest.ARunThatBeginsAChainAgainAndIsCutShortLeavesNoFault`.
