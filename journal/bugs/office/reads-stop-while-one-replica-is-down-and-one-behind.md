# Reads stopped while one replica was down and one was behind

**Found by** a run of 140 chains, which lost a node during a catch-up, and by a test of full disks.

**Symptom.** The chain got 503 until the replica that was behind had caught up, though any one node may die.

**Cause.** The dead replica may have confirmed the leading one's position. So the one that was behind had to reach that before it could confirm a read.

**Fix.** Each replica keeps the furthest point on which it has agreed with a peer, with its hash, its count of series and its `complete_through`. After a second without a confirmation, the reader takes
the later of that point and the stuck peer's. Every read that has ended had one of the two replicas, so none showed more. The stuck peer pledges the point, and the reader answers from its own snapshot, rewound to there.

**What cannot work.**

- Answering from the lower position would go back behind reads that have ended.
- Answering without a pledge. A witness cannot know whether its answer arrived, so it must count the point as shown. The reader that got no answer does not count it. If each of them in turn
  reads with the stuck replica, the second read goes back, in its rows or in its time. The pledge is how the second learns of the first.
- Answering from the leading replica's own position, with a pledge of that. The rows would be fresh, but on one disk. The gate, moves, rulings and the check of forks all rest on two,
  and a full disk cannot save a pledge. A point that is on two disks needs no saving: a replica that restarts catches up with both peers.

**What the first form broke.** An independent test found four faults. The lag counted a quiet spell before the point, which made `age` too high. The status showed two current replicas that were cut off from each other as live,
while reads stood still. A pledge kept a time from clocks that had all been fast. And `weir override` did not lift a pledge.
Taking the quiet spell off the lag by the wall clock understated it in one simulated run of 1,500, so the lag is then unknown instead.

**Left.** If the stuck replica's position has expired on the reader, their hashes cannot be compared, and reads stop as before.
 The gate does not tell a restarted replica how much it had shown, only that it has no less. It knows after its first read with an open peer, within a second. If the other good replica is gone by then,
the chain is unreadable as before, and raises `chain_unreadable`. So it is if the point has expired, or if neither replica has a checked time. Each takes a further fault, as does any restart while a peer is down.

An independent test filled all three disks and restarted all three replicas. The two that were behind stayed gated until they had room. Say they stand at 42, 62 and 95. The middle one may as well have confirmed 95 and come back on an old disk,
and no full disk can have recorded what was shown. So opening it could take back rows. If the furthest has kept running it does know, but the gate does not ask it that.

**Cost.** Such a read takes a second, and its rows are as old as the point. Its lag says so. A read whose peers both stay behind for a second now answers in this way, where it waited for up to three.
The questions between replicas gain two fields.

**Tests.** `earlier_read_test.cc` and `test_a_death_beside_a_full_disk_stops_no_query`. Two tests of `chain_unreadable` asserted the stall, and now restart the third replica to cause it.
`test_replicas_stuck_apart_never_show_less_and_resume_with_room` asserted a 503 there, and now asserts an answer that never has fewer rows.
`KnownBug.ADeathBesideAReplicaThatIsStuckForLongerThanTheRetentionStopsReads`, `KnownBug.ARestartOnThreeFullDisksStopsReads` and `KnownBug.ADeathBesideAStuckReplicaStopsReadsIfTheThirdHasJustRestarted` are expected to fail.
