# A follower died at an admission

**Found by** an independent test of clients. A follower ran during `weir source admit`, and ended with "another history". Its cursor, and any mark of that moment, were refused for good. Skipping a gap could do the same.

**Cause.** A mark names the log's hash at its position. Right at a break that hash is unknown, and counts as zero. Once a file came that began before the break, the same position had its true hash.

**Fix.** At a break, the hash always counts as zero, since the break's own facts name the history. A mark of an earlier release that has the true hash still passes.

**Test.** `HistoryOf.ABreakKeepsItsMarkWhenAFileComesThatBeginsBeforeIt`.
