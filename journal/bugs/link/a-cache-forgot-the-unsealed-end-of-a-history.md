# A gateway's cache forgot the unsealed end of a history

**Found by** an independent test of backup and restore. A plant was restored, and the office ruled. The office was then restored from an older backup, and fed from the gateway.
It was `live`, with no fork and no alarm, and lacked the old history's last minute.

**Cause.** A gateway dropped a live span once every office had it, counting on the sealed span. A history that ends never seals its last minute.

**Fix.** A gateway keeps each live span until a sealed span with the same hashes is on its disk, or for `gateway.keep`. Of spans that may yet be sealed and that every office has, it keeps the newest 4,096.

**Cost.** A gateway writes all live spans to its disk, with one sync every 2 s for each chain. If it loses power within those 2 s, only the offices have the newest.

**Test.** `TwoHistoriesInACache.ARestoredOfficeGetsTheOldHistorysUnsealedEnd`.
