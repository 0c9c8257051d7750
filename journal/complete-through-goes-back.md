# `complete_through` went back, and emptied `latest` after a ruling

**Found by** the history checker, and by an independent test of the office.

**Symptom.** After `new-lineage` it was 1970 until the new history arrived, so `latest` had no rows and `values_at` gave NULL. It also went
back by up to a heartbeat between one replica and the next, and with a clock that stepped back.

**Cause.** Each replica reckoned it alone, from the newest lineage only, and a ruling threw the reckoning away.

**Fix.** It is a maximum, and outlasts a ruling. While an earlier lineage is shown, that one's end counts. The two replicas of a read exchange
their times, so a majority knows whatever a read gave. That also makes one slow clock at the office harmless. A time that both sides' clocks
later put in the future is dropped, or a maximum would keep it for ever.

The first version took the end of what is shown from the snapshot. Just after a ruling that bears the ruling's time, and a storm of the history checker
caught the overstatement. It now comes from the earlier lineages' own last boundaries.

An independent test of this fix found two more overstatements. An earlier lineage's end under a fast clock was capped only by the present. And a replacement plant that had
run beside the old one was vouched for by the old one's time. The ruling's time, less the log time that the new history has run since the parting, is the latest at which it can have
begun. Capping by that still failed the tester's script, whose new plant had been off for a moment. So if that time is before the old history's end, the old one counts only up to the parting.
An overlap that is shorter than the new plant's outages still goes unseen. There "never overstates" and "never goes back" conflict, and the time goes back.

**Left.** The time is not synced to disk. If both replicas of a read restart while the plant is idle and its link is down, it falls back to
the last write. Queries are then refused or give NULL, and none is wrong.

**Tests.** `clocks_test.cc`. `FollowsAClockThatStepsBack` asserted the bug, and is now `StandsStillWhileThePlantsClockIsBehindIt`.
