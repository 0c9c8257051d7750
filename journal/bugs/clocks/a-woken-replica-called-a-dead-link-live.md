# A woken replica called a dead link live

**Found by** an independent test of [the fix for suspended replicas](a-suspended-replica-hid-a-dead-link.md).

**Symptom.** With a dead link, 0.1 s after one replica woke, SQL and the status at every node said `live`, with a confirmed lag of 0.4 s. A write of 25 s ago was missing.
If the link died during the suspend, SQL still said `live` 4 s later, beside a lag of 29 s.

**Cause.** The replica learned the time only from its peers' reports, and answered and reported before the first of those. An old file that reached it after waking counted as just heard.

**Fix.** Each read has a witness, which now tells its clock, and the reader starts again if that corrects its own. The status passes over a `live` replica whose reckoning of the plant's time is over 4 s behind a peer's.
A replica takes over the silence of a peer that has heard all that it has.

**Still open.** A machine whose clocks both stood still cannot know that until it hears one that ran. So its own status is old until a peer's report, and two woken replicas can confirm each other's read.
A replica that missed the last heartbeats counts its lag from the last that it heard, which errs on the safe side: 29 s for 19 s.
A second test had the plant elect a leader during the suspend. The replica takes no clock of a session that it has not heard, so it says `live` for up to 10 s. `KnownBug.AReplicaThat*` show all three.

**Cost.** About 25 more bytes in each confirmation of a read, and a second round for the first read after waking.

**Tests.** `Diagnosis.NoReadAndNoOtherNodeGoesBy*` and `Diagnosis.FilesThatWaitedForASuspendedReplica*`.
