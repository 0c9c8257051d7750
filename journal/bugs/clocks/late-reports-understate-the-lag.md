# Reports that arrive late understated the lag

**Found by** an independent test of the lag in `/status`, and again by a record of clients under faults.

**Symptom.** One replica's reports reached another node 2 s late, and the diode stopped. That node showed a lag of 3 s for 5. A node that had just woken from a pause of 12 s showed one that was 4 to 7 s too low.

**Cause.** A report's age was counted from its arrival, and the time in which the receiver did not run was left out. That is right for judging whether a node is down, and wrong for a lag. On a node with many replicas there was a third case: an entry could be 2.4 s old, and kept its lag meanwhile.

**Fix.** Each report echoes the receiver's monotonic clock from the last report that went the other way, plus the time for which the sender has held that. No report is older than that reading, so its age has a bound that needs no wall clock.
The bound is loose by a round trip, so the receiver keeps the best one, less what clocks can drift. A replica also says whether its lag is growing, and corrects that word when it is half a second off.
After its wall clock has leapt, a node may have been suspended, and marks each lag as a lower bound until that replica's node has echoed it again.

**Tests.** `Overview.ReportsThatArriveLateDoNotUnderstateTheLag`, `Overview.NorDoesANodeThatHasJustWoken` and `RestingReplicas.EveryNodeShowsTheLagOfADeadLinkAndSoonItsEnd`.
