# Queries used up the last room of two full disks

**Found by:** The project's own tests of full disks.

**Symptom:** Two of three disks had no free byte and no headroom. After about 75 queries, every query got 503.

**Cause:** Each read added an entry to the log, and each second of reads a note of the time.

**Fix:** On such disks only the leader reads, once a peer has answered a heartbeat that was sent after the read began. It gives no later time than the log has. A review found that a dead peer still counted as having room, so that queries filled the log of the one full node that was left. A silent peer now counts as taking no entry.

**Cost:** Those queries take 0.3 s more, and one that needs the present time is refused.

**Still open:** If the logs take no entry at all, as when another program takes each byte that comes free, there is no leader and no query. Holding back the link's notes and seals was rejected, since dropping old files depends on them. A read without a leader was not built: a snapshot must end at a tick, and closing the last one needs an entry.

**Test:** `TwoDisksWithoutAFreeByte.StopNoQueries` and `NorWhileOneOfThoseNodesIsDown`. `KnownBugLogsThatTakeNoEntryAtAllStopQueries` is expected to fail.
