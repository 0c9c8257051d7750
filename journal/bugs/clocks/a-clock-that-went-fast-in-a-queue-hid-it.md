# A clock that went fast in a queue hid the queue

- **Found by:** An independent test of [an earlier fix](a-queued-file-passed-for-new-after-a-reboot.md).
- **Showed as:** A diode queued for 45 s. Meanwhile the plant's clocks went fast, and an office node was rebooted or got a new disk. As the queue drained, `complete_through` leapt to the present.
- **Cause:** Such a replica had no measure of the delay but the two sides' wall clocks, and by those the files seemed early.
- **Fix:** It now also goes by two bounds that need no clock of the plant's. One is its peers' reckoning of the plant's log time. The other is the last file that it saved, and how much further its own wall clock has come since than the log time.
  Both count any time without a leader as delay. So they hold only until files have kept a steady pace for 3 s, unless the peers have measured the present leader.
- **On the way:** Just after a ruling a peer may still reckon in the other history's log time, and the time then stood still. A replica that has heeded a ruling borrows no clock.
- **What no design can tell:** A new leader with a fast clock, behind a queue of steady length, gives the same files as one that was down for that long. That is the limit "A hidden delay".
- **Cost:** After a boot, one replica's time may be early for 3 s.
- **Tests:** `FastPlant.NorIfTheClockWentFastInThatQueue`, and `NorDoOfficeMachinesThatAreRebootedWhileANewLeadersFilesQueue`.
