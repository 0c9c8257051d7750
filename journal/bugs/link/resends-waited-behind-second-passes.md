# Resends waited behind the second passes of others

**Found by** the simulator, in one seed of 20,000: the office was still catching up after 60 s.

**Symptom.** The outbox's volume had been full, and two plant nodes had dropped old files. The third took the lead 30 s after the volume had room again. The office then needed several resends, and the last had not begun after 20 s.

**Cause.** Each range is sent twice, and the passes queued in the order of the requests. So a new gap waited for second passes that the office no longer needed.

A node also called its outbox unwritable for 30 s after any failure. That is meant for files that fail where a small test write succeeds. But each failed test write began the 30 s anew,
so they also followed a fault that had lasted for hours. A leader hands over only to a node whose outbox is writable.

**Fix.** A range's first pass goes before the second passes that wait. A test write that succeeds outweighs those that failed.

**What stays.** A node whose real files failed still waits 30 s from the last of them, as in this seed. A test write of a file's full size could end that sooner, but would take the room of the leader's files on a shared volume.

**Cost.** None.

**Tests.** `BadDiode.ANewResendGoesBeforeTheSecondPassOfAnother`, `Sender.AFormerLeadersOutboxCountsAsWritableAsSoonAsALongFaultEnds`.
