# A restart lost uploads that had been answered

**Found by** the simulator, whose diode therefore held its files back before each restart within a turn.

**Cause.** A node answered an upload once its live spans had left. Up to 256 MiB of answered files then waited in memory for the solver, or for another node. After a restart their packets had to come again.
A node that was handed packets by a peer answered as early.

**Fix.** An upload that is not finished within 5 ms is written to its chain's folder of deferred uploads, and only then answered. It is removed once the solver has it, and the next process takes in any that is left.
A peer answers once its solver has the packets. A landing file was always removed only then.

Waiting for the solver alone would have been simpler. But a diode uploads one file at a time, so live spans would have waited for each step of the solver.

**Cost.** A busy node writes each file once more, mostly to the page cache alone.

**What remains.** These files are not synced, and neither are the solver's, so a power cut can still cost a turn. So can a restart while the disk is full or has hung for a second: uploads are then answered all the same, to keep live spans flowing.

**Test.** `SlowSolver.ARestartKeepsThePacketsThatWaitForIt`.
