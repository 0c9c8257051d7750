# The status gave a time that a ruling had taken back

**Found by** one failure of `test_a_restored_plants_slow_clock_withholds_complete_through` on a busy machine. SQL withheld `complete_through` after a ruling, and `/status` still gave the old history's time.

**Cause.** The status takes the latest time of any replica, since one that has just restarted has none. A replica that had not come to the break still gave the old time, and did so for as long as it was stuck.

**Fix.** While the deciding replica withholds the time because of a ruling, another replica's time counts only if it is later than the one taken back.

**Test.** `OrderOfHistories.TheStatusTakesNoTimeFromAReplicaThatIsStuckBeforeTheBreak` fills one replica's disk, and failed before.

**Not shown.** The first failure left no record of the replicas' positions. A status that was one report old would have looked the same.
