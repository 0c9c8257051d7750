# `corrections` listed rows that had expired

**Found by** an independent test of retention, with no fault. `samples` left a corrected sample out as soon as it expired, but `corrections` listed both its values until the replica that was asked had rewritten the file.
So replicas differed, and a query as of a mark changed its answer with no refusal.

**Cause.** A scan hides expired rows through its index of deletions. A deletion erases no correction, so this scan had an empty index, and hid neither.

**Fix.** Its index has the expired rows, and no deletions. The other readers of rows, scans and newest values, use the whole index. Names, deletions and audit events never expire.

**Cost.** None.

**Test.** `ExpiredRows.AreInNoCorrectionOnAReplicaThatHasYetToEraseThem`.
