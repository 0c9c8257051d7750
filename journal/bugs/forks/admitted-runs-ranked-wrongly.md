# Admitted runs ranked wrongly among themselves

- **Found by:** Independent tests of the office and of a record.
- **Showed as:** Three things. A history's late files were admitted in two lots, and the second lot's correction lost to the first lot. Two runs of one history were admitted together after its clock had gone back, and the older value won. And of two copies, one ended the other's conflict, so a lost write was listed nowhere.
- **Cause:** A run ranks at its parting, and counted the run that it goes on from as a rival. Runs were ordered by wall time alone. And any later row settled a conflict, also one of another run, which is not known to be later.
- **Fix:** A seam knows the runs that it goes on from, also across a gap if their elections agree. Runs of one history are ordered by position. Conflicts are looked for without the runs that were admitted later.
- **What failed:** The first fix held only for lots that a hash joins.
- **A delete in the second lot** still lost to the first lot's write. A delete took effect up to one position, and none lies after the first lot but before the rows of the chain's own history. It now also hides the range of each run that its seam goes on from.
- **A later gap's correction** still lost to an earlier gap that was admitted first, since the two part at different places. The break of a run now lists the runs of its own history that come before it, wherever they parted. That is a new field of format level 5.
- **A rebuild between the two admissions** undid that, as a test of the fix showed. A run now also goes on from one that was the followed history's, if it parted from that history later. The ruling had also left the old plant's election unretired, since it did not look past the gaps before an admission. So the second gap's files forked the chain.
- **Test:** `AdmittedRuns.*`, `AdmittedLots.*` and `TwoGaps.*`.
