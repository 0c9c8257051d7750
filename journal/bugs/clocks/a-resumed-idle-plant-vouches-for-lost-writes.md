# A reverted plant vouches for a time in which it had saved writes

- **Found by:** The simulator, and then an independent test.
- **Showed as:** In an outage, a plant saved a correction and was then reverted to a snapshot. Once the diode worked, `complete_through` passed that correction.

**Why no fix is possible.** Take two runs that are alike until 10:00, when the diode fails and all of the plant's machines are snapshotted.

| | From 10:00 to 11:00 | At 11:00 |
|---|---|---|
| A | The plant runs, and saves a write at 10:30. No file crosses | All machines are put back to the snapshot, and the diode works |
| B | The machines are suspended | They wake, and the diode works |

At 11:00 each plant machine has the same disk, memory and clocks in both runs, and the office has had the same files at the same times. So from then on, any program does the same in both.
In B the office has all that was saved, and `complete_through` must pass 10:30, or no bill of that day is ever given. So it passes 10:30 in A too. With a restore from disks, B is a power cut.

| Tried | Why it fails |
|---|---|
| A new epoch after each standstill | It begins in both runs, and the office has nothing that contradicts it |
| A counter that is raised before each acknowledgement | The snapshot puts it back too. Only the office is outside, and a plant cannot wait for a file to cross |
| A note outside the data folder, or the hypervisor's generation number | The first is reverted with the machine. The second says that there was a revert, but not whether anything was saved |
| Withholding the time after each standstill until an operator accepts it | Every power cut would stop billing. And the operator's word, not the record, would decide |

- **What holds:** If any file of the lost history arrives, the office withholds the time or reports a fork.
- **Test:** `KnownBugItVouchesForATimeWithWritesThatNeverCrossed` is expected to fail.
