# A backup waited for ever on a hung mount

**Found by** an independent test of the operator's tools.

**Symptom.** One replica's mount of the backup volume hung, or its data disk. `weir backup` never ended and said nothing, so the later chains got no backup, and a timer started no other run.

**Cause.** The command took an answer to `/ping` for progress.

**Fix.** The node notes each use of a file in the folder, and `GET /status/backup` says whether a run's next one is overdue. A replica that has not begun within a minute has changed nothing, and the next one is asked.
One that has begun may hang inside a write, which could take effect after another had taken over. So after 30 minutes without a step that chain fails with the cause, and the run goes on.
Later runs go round that node, since it is still busy.

**Cost.** One more request every 2 s. A hang of the data disk comes after the first step, so it costs 30 minutes and that run's backup of one chain.
A single sync, or the removal of one folder, that takes over 30 minutes is taken for a hang.

**Tests.** `test_a_backup_goes_round_a_replica_whose_mount_hangs` and `BackupWatch.*`.
