# A clone's mixes made the solver spin

**Found by** a sweep of the simulator: all packets of a span had crossed, and the office never got it. Its log had 170,000 spans that failed their checksums.

**Cause.** A copy of a plant keeps the id of the window's stream, and puts other bytes in it. The solver forgets a stream's mixes only if a listing contradicts its map. Otherwise it dropped the wrong span, and solved the same one from the same mixes, without end.

**Fix.** When a span comes out wrong for the third time, the stream's mixes go. The first two times are left to rot in a growing file or on the shelf, which cost less to mend.

**Cost.** Those mixes must come again.

**What failed.** A first test sent a second source's mixes without their listings, and no span came out wrong. The test now puts other bytes under true labels.

**Test.** `WindowSolverTest.MixesOfACloneWhoseListingsWereLostSpoilNothingForGood`. The simulator's seed no longer replays.
