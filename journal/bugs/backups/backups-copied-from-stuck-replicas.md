# A backup copied from a replica that was stuck or frozen

An independent test of the operator's tools found both faults.

**How it showed.** One office disk was full. `weir backup` exited with 0 and `verify-backup` said "sound", but the backup had 19 of
200,119 rows. With the chain's first node frozen, the command never ended.

**Cause.** The command took the first replica that called itself `open`, and waited for it without limit. It also took its list of
chains from one node's status, which may be stale.

**Fix.** A node reads the chain through the quorum, as for a query, before it copies. A stuck replica fails that read, and the command
tries the next. The list of chains comes from a node that has passed the roll call. While a node copies, the command pings it, and
gives up after 15 s of silence. `weir retention` picks its replica in the same way.

A node that was given up on may still write: a second tester showed that with a reset connection. So each try leaves a new word in the folder, and a
node checks the word before each change. One change can still slip through, if the node froze between the check and the change.

**Cost.** A chain that no query can read is no longer backed up. A stuck replica costs 3 s, and a freshly frozen one 17 s.

**Tests.** `OfficeBackupTest.AReplicaThatIsStuckOnAFullDiskWritesNone`, `ANodeThatWasGivenUpOnWritesNothing`, and
`test_a_backup_goes_round_a_frozen_replica`.
