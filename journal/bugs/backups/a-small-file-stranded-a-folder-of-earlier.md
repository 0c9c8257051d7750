# One damaged small file stranded a folder of `earlier/`

**Found by** an independent test of the operator's tools.

**Symptom.** After a bit flipped in such a folder's `directory`, no restore would read it, though it had the only copy of its rows. After one in its `breaks`, every later backup failed.
The only way out that the manual gave was `--prune`.

**Cause.** A run wrote these files once, and never again.

**Fix.** Each run gives a folder without a readable directory the office's. It takes lost breaks from that directory, or for a run with no past from its first span, and only if they name the folders that are there.

**Limit.** If a gap in an earlier lineage has been given up since, and both files are lost, the breaks cannot be told, and the run still fails.

**Test.** `OfficeBackupTest.AFolderOfEarlierThatHasLostASmallFileIsMended`.
