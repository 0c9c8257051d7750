# A seam's deletes were built into its copies

**Found by** an independent record of clients' requests. After an admission with deletes, `changes()` took 1.7 to 2.0 s for 9,000 rows, and 0.02 s without deletes.

**Cause.** Queries read a copy of each span of a seam, without the rows that lose. That copy also lacked what the seam itself had deleted, so each position had a copy of its own.
The feed reads before and after each delete, and so rewrote the file twice for each. The same cause took a correction out of `corrections` once the seam had deleted its sample.

**Fix.** The copy depends only on the earlier eras. Readers apply the seam's deletes to its own rows, as they do to the runs that it goes on from.

**Gain.** On a busy machine, listing 8,600 changes took 0.09 to 0.14 s in six runs, against 1.0 to 1.2 s in three runs of release 0.4.1 beside them.

**Cost.** At an old mark, `corrections` now lists those rows too. Breaks of release 0.3.0 and earlier keep a copy for each position.

**Tests.** `Seam.ListingItsDeletesMakesNoFurtherCopyOfAFile`, `AdmittedRuns.TheirOwnDeletesEraseNoCorrection`, and `SeamModel`, which compares reads and changes with a plain list.
