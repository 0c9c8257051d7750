# A voted-out node with a slow disk never came back in

**Found by:** An independent test of the plant. A node whose syncs took 0.1 s returned after a minute, looked well, and stayed voted out. The next death stopped the plant.

**Cause:** It had to have synced all that was committed 50 ms before, and is sent only what is committed.

**Fix:** It must have what was committed 2 s before; for a hand-over, 0.5 s. Safety does not rest on either. `log_voter_down` stays up for as long as a node is voted out.

**Cost:** None.

**Test:** `Fitness.AVotedOutNodeWithASlowDiskIsVotedInUnderSteadyWrites`, `Fitness.ANodeThatIsBackButStillVotedOutRaisesAnAlarm`.
