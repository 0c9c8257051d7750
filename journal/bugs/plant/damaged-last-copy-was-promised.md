# A damaged last copy was promised to the office for ever

**Found by:** An earlier review of the replicas. With the only copy of a file damaged, behind sound files, the plant went on saying that it could resend it. So the gap never closed, and `new-lineage` was refused.

**Cause:** The manifest has one floor. Raising it past the damage would also have given up the sound files before it.

**Fix:** A resend code shows that the office has all before its start. If it starts in a file that is beyond repair, the manifest's `kept_after` moves to that file's end. Nothing is dropped at the plant.

**Cost:** The operator runs `weir resend` twice, and once more after a change of leader.

**Test:** `FullDisk.ADamagedLastCopyIsCalledLostOnceTheOfficeHasAllBeforeIt`.

Queries at the plant that need the damaged file are refused until it is the oldest. That is no bug: its rows are nowhere else, and an answer without them would be wrong.
Queries of other times work, as `FullDisk.ADamagedLastCopyStopsOnlyTheReadsThatNeedIt` shows.
