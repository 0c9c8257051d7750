# Amendments vanished in a restore without a sign

**Found by** an independent reading of the manual. After a restore the plants sent their samples again, so all looked complete. But the amendments since the backup were gone, and their bills had gone back.

**Cause.** An amendment is only in the office's directory, and nothing knew whether a backup had it.

**Fix.** A backup notes in the directory how many audit events it has. The office raises `amendments_not_backed_up` while an amendment lies beyond those. `weir restore` gives the time of the backup's last amendment.

**What cannot be fixed.** Once every node and every machine is lost, nothing has a later amendment, or knows that there was one. A mark that names its version is refused, as before.

**On the way.** An audit event for the backup would have needed no new field. But a restored office would then get a command of its own, and no longer yield to a node that had survived. An independent test showed that amendments which came by `weir sensors copy` raised no alarm. Any such copy now counts as one.

**Cost.** A field of the directory at level 5, and one change of the directory after the first backup and after each that follows an amendment.

**Test.** `test_an_amendment_that_no_backup_has_raises_an_alarm`, `test_two_offices_behind_one_gateway_agree_on_a_bill`.
