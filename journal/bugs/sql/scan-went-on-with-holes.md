# A scan went on at a replica that had dropped its rows

**Found by:** An independent test of the plant. A query met a damaged block, moved to a peer that had dropped its oldest file, and gave 112,500 of 120,000 rows with status 200.

**Cause:** A move pinned the same position, and did not compare what had been erased.

**Fix:** A move takes only a replica with the same `erasure`, at the office too. Guarding the rest of the scan against erased rows would not do: the second replica may also have more than the first.

**Cost:** If a replica fails in mid-query and no other has erased the same rows just then, the query gets 503.

**Test:** `ErasedReplica.*`.
