# A plant's cleared alarm came back at the office

**Found by:** The history checker, once, for half a second, in a storm with delayed and replayed files. That run cannot be replayed.

**Cause:** One was found by reading. A plant node without a leader sends its health. Once the link had been quiet for 3 s, the office took any such file that it had not seen, however old.

**Fix:** It ignores such a file if both its log time and its wall time are before those of the newest file from a leader.

The office still shows what it last heard, and two replicas may have heard different files last. So a change of the replica that speaks for a chain can show an older health, until the next file arrives.

**Cost:** A node that has both restarted and a slow clock cannot say that its plant has no quorum. The chain is then `silent`.

**Test:** `PlantHealth.ADelayedFileBringsNoClearedAlarmBack`.
