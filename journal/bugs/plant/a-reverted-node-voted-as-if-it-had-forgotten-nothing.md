# A reverted node voted as if it had forgotten nothing

- **Found by:** An independent check of a record.
- **Showed as:** One machine was put back to a snapshot with its memory, while a second node was down and the third was behind. The plant lost 100 saved writes with no alarm.
  The office showed a value that had been corrected, and took a revoked token.
- **Cause:** A process passed its gates once. A resumed one has an old disk, but no start.
- **Fix:** The log's messages, the office's calls and both sites' reports carry a [stamp](../../../docs/internals/consensus.md#a-machine-that-is-reverted-with-its-memory). It says what the sender remembers of the receiver.
  A node that has forgotten something, or whose clock stood still while it was out of touch, passes its gates again.
- **The same mistake elsewhere:** [Serials were used twice](a-reverted-node-confirmed-unsaved-writes.md). And, found by reading, a reverted leader sent other entries in its old term, which stopped a sound follower with `log_diverged`.
- **What failed:** An independent test showed that one plain suspend in nine stopped an office with a dead node. Stale stamps revealed the suspend piece by piece, and the first piece counted as time out of touch. It no longer does.
- **Rejected:**
  - The wall clock's leap. A step looks the same, and must not stop a site that has one node dead.
  - Taking every standstill for a revert. A node that wakes from a suspend just after a peer has died must go on, which `CompleteThrough.NorIfTheThirdNodeHasDiedMeanwhile` checks.
  - Counting incarnations. An emptied disk loses the count, and a revert needs no reboot.
  - Messages of the log's own between followers. They worked, but added idle traffic, and changed the course of every seeded test, of which six failed. The reports go between all nodes anyway.
- **Cost:**
  - About 50 bytes a message, and as much for each receiver in a report. Nothing on disk has changed.
  - A suspended node that is also out of touch with a peer for 3 s, by its own clock, waits for both peers as after a restart. So may the peer of a reverted node, if it has restarted since the snapshot.
  - A plant node that passed its gate without a voted-out peer passes it again when that one returns from a pause or a cut.
  - So does a node whose steady clock is slewed by several percent during a cut of about a minute. Allowing for that would hide a short revert in a long cut.
  - Writes that wait on a node as its gate closes get 503.
- **Left:** The third node was cut off at about the moment of the snapshot, and is back at about the moment of the revert, within 3 s in all. It then saw nothing that the snapshot lacks, and to both nodes the run is that of the suspend above.
  An office node also takes no sign from a peer that it had not heard since its start, since a restart gives the same one.
- **Test:** `reverts_test.cc` in `consensus`, `plant` and `office`, and `revert_detector_test.cc`. The two `KnownBugASnapshotAtTheMomentOfACut*` are expected to fail.
