# `applied` was more than later queries saw

**Found by** an independent check of the record. In an office of three, one replica's disk hung, and the network between the other two flapped. The status gave 736, and later queries saw 199. No query saw less than an earlier one.

**Cause.** There were two.

- The status took the furthest point on which any replica had agreed. If that replica's answer is lost, only it knows of the point, and the other two may read from before it.
- It left out a replica whose report was late, so that a dead one would not hold the figure back. A stuck replica that only the status's node does not hear may still be a reader's only peer.

**Fix.** A point counts once a read has ended on it, or two replicas have agreed on it. A replica that trailed at its last report goes on holding the figure back.

An independent test of the fix found that a node which hears too few replicas still gave its own position. It now heeds a replica that trailed too.

**Cost.** While a replica that trailed is down, `applied` goes by the trial reads, and so can be a second old.

**A second case.** A replica that got stuck only after the status's node had stopped hearing it counted as dead. `applied` was then ahead by the second since the last trial read, if the other two also lost each other.
Now every replica that is not heard counts with its last report, so `applied` goes by what reads have shown. That makes it up to a second old while a node is down, which its definition allows. `EarlierReadsStatus.ItAllowsForOneThatGotStuckUnheard` failed before, and tries each moment between two trial reads.

**Tests.** `EarlierReadWithoutWitnesses.TheStatusCountsNoConfirmationThatWasLost`, `NorDoesItPassOverAStuckReplicaWhoseReportIsLate` and `NorAtANodeThatIsCutOffFromBoth`.

**Found in that fix.** Beside a dead replica, `applied` took up to a second to show that a stuck one had caught up: `StatusBesideAStuckReplica.IsLiveAsSoonAsItHasCaughtUp`. For ten seconds after such a catch-up, the two now try a read every 0.2 s.
