# Admitted runs ranked wrongly among themselves

- **Found by:** Independent tests of the office and of a record.
- **Showed as:** Three things. A history's late files were admitted in two lots, and the second lot's correction lost to the first lot. Two runs of one history were admitted together after its clock had gone back, and the older value won. And of two copies, one ended the other's conflict, so a lost write was listed nowhere.
- **Cause:** A run ranks at its parting, and counted the run that it goes on from as a rival. Runs were ordered by wall time alone. And any later row settled a conflict, also one of another run, which is not known to be later.
- **Fix:** A seam knows the runs that it goes on from, also across a gap if their elections agree. Runs of one history are ordered by position. Conflicts are looked for without the runs that were admitted later.
- **What failed:** The first fix held only for lots that a hash joins.
- **Open:** A delete in the second lot still loses to the first lot's write, and `conflicts` lists it. A delete takes effect at one position, and no position lies after the first lot but before the rows of the chain's own history.
  So does a later given-up gap's correction to an earlier gap that was admitted first, since the two part at different places. No fix has been tried for that. `Admitting.KnownBugALaterGapDoesNotGoOnFromAnEarlierOne` shows it.
- **Test:** `AdmittedRuns.*`, `Admitting.ALaterRunGoesOnFromOneOfItsHistoryAcrossAGap` and `Admitting.RunsOfOneHistoryRankByPositionThoughItsClockWentBack`.
