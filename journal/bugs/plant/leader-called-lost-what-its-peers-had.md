# A leader called a range lost that both its peers had

**Found by:** An independent test of the operator's tools. After the retention was lengthened, a leader dropped files for a full disk and kept the lead. The office raised `gap_lost`, and the runbook gave the range up.

**Cause:** A leader handed over only to a peer that had evicted nothing, and the peers' earlier expiry passed for eviction.

**Fix:** It compares floors, and hands over to the peer that keeps most: at once if the link needs the range, and otherwise after 5 s, since equal disks drop each file at about the same time.

**Cost:** A plant whose disks limit its history may change its leader a little more often.

**Test:** `FullDisk.TheLeadGoesToTheNodeThatKeepsMostThoughAllHaveDroppedSomething`.
