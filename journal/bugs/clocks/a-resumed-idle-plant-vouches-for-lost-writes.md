# A resumed idle plant vouches for a time in which it had saved writes

- **Found by:** The simulator, and then an independent test.
- **Showed as:** In an outage, a plant saved a correction and was then reverted to a snapshot. Once the diode worked, `complete_through` passed that correction.
- **Why no fix is possible:** No byte of the lost history is left at either site. A plant that was merely suspended through the outage has the same memory, and sends the same files. A new epoch on waking would not help, since the office has nothing for it to contradict. Withholding the time after every standstill would stop billing at each suspend, and a restore from disks would still look like a restart.
- **Left:** If any file of the lost history arrives, the office withholds the time or reports a fork.
- **Test:** `KnownBugItVouchesForATimeWithWritesThatNeverCrossed` is expected to fail.
