# The simulator excused early evictions

**Found by:** A reading of the simulator, after real processes had dropped unsent files that no seed had shown.

**Cause:** It allowed any eviction once the run was older than the budget.

**Fix:** It now keeps its own bound of how long the plant has had a leader since each position was made, and fails a node that drops the position sooner.
The first version looked only when a client came, which was long after the disks had filled, and missed its planted bug. It now looks five times a second.

**Cost:** None.

**Test:** The planted bug `drop-files-that-the-link-still-needs`.
