# The status's lag froze with a replica

**Found by** an independent check of clients' records.

**Symptom.** The diode had stopped, and a replica's node froze. The lag in every other node's `/status` stood still for 3 s.

**Cause.** The status takes the least lag among the replicas' last reports, and a report counts for 3 s.

**Fix.** A report that is late has its age added to its lag.

**Cost.** None. The lag can still stand for the 1.2 s after which a report is late.

**Test.** `Overview.TheLagOfADeadLinkGoesOnGrowingWhenAReplicaFallsSilent`.
