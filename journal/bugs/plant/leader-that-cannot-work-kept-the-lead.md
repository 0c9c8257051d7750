# A leader that could not work kept the lead, and /health passed

**Found by:** An independent test of the plant. A leader whose `store/` was full sent the office nothing more. One whose port lost large packets saved nothing for 75 s, with no alarm. `/health` gave 200 on both, and on a node that refused every write.

**Cause:** A node counted as fit if it answered heartbeats and its log's disk worked. `/health` looked only at the role.

**Fix:** A node that cannot seal, or has applied nothing for 3 s, hands over and is handed nothing. A leader whose entries reach neither follower for 5 s stands aside, and one that gets neither's forwards hands over.
It stands aside only if both followers are fit. Otherwise it would only win again, and a large entry on a slow network would never arrive.
A follower that stores nothing for 10 s raises `log_voter_down`. `/health` fails on all that would make a write fail.

**Cost:** An election where there was none.

**Test:** `Fitness.*`, `FullDisk.ALeaderThatCannotWriteItsStoreHandsOver`, `FullDisk.OneFullNodeFailsItsHealthCheckAndStopsNoOther`.
