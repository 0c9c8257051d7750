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

**Second fix.** Independent tests showed that it still went back at the ruling for a plain restore, even to NULL, and that it was decided in four places. The parting was taken for the
start of its stored file, so the restored plant seemed to have run beside the old one. All rules are now in `CompleteThrough`.

- A ruling records when the new history began to save writes of its own, and lowers the time to that. Log time stands still only before an election. So a manifest can be traced back to the parting
  if the rival has had no election since but the one that it started with. Otherwise only the parting's own time is safe. That also ends the overstatement for a successor that was long off.
- Each replica saves the time once a second, with the position at which it holds, and a backup carries it. A restored office therefore has a time that was checked against the office's clock.
- A time that a peer gave before a ruling is not taken after it.

The first form of this took the unchecked time when a read ended, and the simulator showed that the store may have moved on by then. It is now taken with the pin.

**Third fix.** Independent tests and the simulator found three more faults, and two were left from before.

- It could go back by a second if all replicas died with their link. A heartbeat's time now counts only once it is saved. A boundary's counts at once, but no further than the saved file would allow after a restart.
  A starting replica takes its peers' times at its gate, since only one of them may have saved it. Saving before each read would have cost every query a sync.
- A fast plant vouched for what was still in a slow diode, because the bound was a file's arrival. It is now the arrival less the transit and the delay that the lag has measured.
- A replica that was behind took a peer's time once it had reached that peer's position, though the peer stood on a clone's history. The hash at that position is now compared.
- A restored plant with a slow clock seemed to have begun before the parting. The parting now bounds that.
- A restored plant that held two elections unheard sends the same manifests as a clone that ran for as long last week, and was then off. One needs the old time and the other the parting's.
  The new history's first own boundary tells them apart. So after a ruling that lowers the time, reads wait for that boundary.

**Fourth fix.** Two cases were left. A restored plant with a slow clock sends the same files as one that ran beside the old plant, and whose diode holds them for as long. And the wait for the first own boundary had to end
if the chain halted or fell silent, or a dead plant would have left all its history unreadable. In both, no figure keeps both promises. So none is shown.

- A break records the latest time that the replicas had given. They are frozen then, and a majority knows whatever a read gave. While a read's time is below that one, `complete_through` is NULL.
- NULL alone would have turned a value of `values_at` into NULL, and emptied a trend. So a scan that depends on the stretch between the two times is refused with the cause. A mark carries both times.
  An earlier period is still judged by the readings up to the later time. With the lower one as its horizon, a total that had been withheld was billed.
- This replaces the wait, which stopped every read of the chain.
- An independent test saw the time go back by 24 s in an office that was restored from a backup without the first file of a lineage. With no saved time, a replica went by the last boundary that it showed, and a new lineage
  begins by repeating older ones. The recorded time is now also a floor, as far as the new history cannot have begun before it.
  If all clocks were fast at the ruling, that floor came back once the right ones reached it. So it counts only if later files put the ruling after it.

The simulator, with a check of this added for the purpose, showed one more case in 1,500 seeds. Replicas that had restarted before their first save gave their last boundary's time. The next heartbeat
then gave a second less, by its margin. The first file now vouches for the boundary that is already applied.

Keeping the earlier time in each replica was considered. It would have had to be saved, exchanged and taken at the gate, as the time itself is. The directory gives all that for nothing.

**Fifth fix.** A review found that a recorded time from clocks that had all been fast was ignored only while it lay ahead. When the right clocks came to it, `complete_through` was NULL for 10 s,
or for as long as the link was down. Each replica now saves the least time that the later of the two sides' clocks has shown since the ruling. The recorded time is void if it was ahead of that, and if later files
also put the ruling before it. Either sign alone would let the time go back: the first after clocks that were slow for a while, the second if the ruling went by a file that was long on its way.

**Sixth fix.** An independent test of the fifth set all clocks right while the new history was still missing. The checked time was rightly dropped, but the last boundary's took its place, cut off at the present.
So it followed the clock while nothing arrived, and went back once something did. A plain NULL was tried first, and a further test showed that it emptied `values_at` and `trend` for all earlier times.
The time is now withheld as after any ruling. Files since the ruling show by how much its clocks were fast, so only the last 10 s of the old history are refused.
That test also saw the time follow the clock in an office that was filled from exports, or from a backup of 0.2.0, of a plant with fast clocks. There the lead is unknown, so all that depends on the time is refused until the plant is heard.

**Beyond any fix.** Once such an office's own clock has passed the plant's last time, it overstates until the plant is heard. An export has only the plant's clocks, and is the same as one that a plant with right clocks made later.
Likewise 0.1.0 and 0.2.0 kept a heartbeat's time only in memory. After an upgrade, an idle chain goes by its last write until its plant is heard.

**Left.** A backup of 0.2.0 has no checked time, and a break of 0.2.0 no recorded one. If most clocks of both sides step back together, the office takes them for fast ones that were set right, and follows them.
Withholding the time instead, as a plant does, has not been tried. It would stop the newest bills after each such correction, for as long as the clocks had been fast. `CompleteThrough.KnownBug*` and `test_an_upgrade_keeps_the_complete_through_of_an_idle_chain` show what is left.

**Cost.** One small synced file a second for each replica. The directory's third format gains two fields. An idle chain's time is up to a second older. After a ruling that lowers the time, it is NULL and the stretch in doubt gets 503, until the new history has come or its clock is set.

**Tests.** `clocks_test.cc`, `ruling_time_test.cc`, `test_a_restored_plants_slow_clock_withholds_complete_through`, `test_complete_through_does_not_go_back_at_a_ruling_for_a_restored_plant` and `test_a_restored_office_vouches_for_no_instant_of_an_outage`.
`FollowsAClockThatStepsBack` asserted the bug, and is now `StandsStillWhileThePlantsClockIsBehindIt`.
