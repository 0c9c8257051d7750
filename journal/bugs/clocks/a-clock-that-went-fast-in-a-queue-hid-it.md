# A clock that went fast in a queue hid the queue

- **Found by:** An independent test of [an earlier fix](a-queued-file-passed-for-new-after-a-reboot.md).
- **Showed as:** A diode queued for 45 s. Meanwhile the plant's clocks went fast, and an office node was rebooted or got a new disk. As the queue drained, `complete_through` leapt to the present.
- **Cause:** Such a replica had no measure of the delay but the two sides' wall clocks, and by those the files seemed early.
- **Fix:** It now also goes by two bounds that need no clock of the plant's. One is its peers' reckoning of the plant's log time. The other is the last file that it saved, and how much further its own wall clock has come since than the log time.
  Both count any time without a leader as delay. So the first holds until a replica has measured the present leader, and the second until the least delay has not fallen for 3 s.
- **On the way:** Just after a ruling a peer may still reckon in the other history's log time, and the time then stood still. A replica that has heeded a ruling borrows no clock.
- **Found in the fix:** At first both bounds ended after those 3 s. An independent test showed that a queue which drains in spurts passes for steady in each pause: `NorDoesOneWhileThatQueueDrainsInSpurts`. If all replicas were rebooted, only the second bound is left. It now ends only after 3 s in which every file has come with about the least delay, which a pause breaks: `NorDoAllThreeWhileItDrainsInSpurts`. The price is that a diode which bunches its files unknown to the plant leaves the lag unknown, if a clock has also changed during the reboot.
- **What no design can tell:** A new leader with a fast clock, behind a queue of steady length, gives the same files as one that was down for that long. That is the limit "A hidden delay".
- **Cost:** After a boot, one replica's time may be early for 3 s.
- **Tests:** `FastPlant.NorIfTheClockWentFastInThatQueue`, and `NorDoOfficeMachinesThatAreRebootedWhileANewLeadersFilesQueue`.
