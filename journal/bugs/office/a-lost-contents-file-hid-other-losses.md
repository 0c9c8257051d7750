# A lost `contents` file hid other losses

**Found by** an independent test that damaged each file of a backup in turn. `weir restore` said nothing of a missing `extent`, or of a damaged `contents`. `weir verify-backup` passed a backup without `contents`.
Only `extent` shows that a chain's last files are gone, and only `contents` shows that `extent` or a folder of `earlier/` is. So a backup that was copied in part could pass as whole.

**Cause.** A restore did not make those checks. A missing `contents` was taken for a backup of 0.2.0 or earlier, which has none.

**Fix.** Those releases wrote no `complete-through` either, so a chain that has one shows that `contents` is lost. A run writes an empty one before its first chain, or an interrupted run would look the same.
Both commands name these faults. Verifying now goes on to read the rows, where a damaged `contents` had stopped it.

**Cost.** One more small write in a folder's first run. No format changed.

**Tests.** `OfficeBackupTest.DamagedOrMissingContents*`, `.TheLossOfAChainsExtentIsAFault` and `.ABackupOfAnEarlierReleaseNeedsNoContents*`.
