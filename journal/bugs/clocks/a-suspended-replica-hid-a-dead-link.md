# A suspended replica hid a dead link

**Found by** an independent check of clients' records under faults.

**Symptom.** The diode stopped, and one replica's machine was suspended for 25 s. Every node then showed the chain as `live`, with a confirmed lag of 6 s, though a write of 31 s ago was missing.

**Cause.** Lag and silence go by the monotonic clock, which stands still in a suspend. The replica did correct its baseline by its peers', but kept the times that it had worked out for its newest data and its last file.

**Fix.** Lag follows a baseline that has fallen, and the last file counts as older by as much, up to the peer's own silence. No wall clock has a say in either, so none that steps can raise a lag or an alarm.
If the replicas' median wall clock has gained over a second on the lag, as when the whole office was suspended, the lag is marked as a lower bound.

**Cost.** A step forward of most office clocks marks the lag until newer data comes. After a suspend of the whole office, `silent` still takes its usual time from waking.
The woken replica's own figure is [old until it hears a peer](a-woken-replica-called-a-dead-link-live.md).

**Tests.** `Diagnosis.AReplicaThatWasSuspended*`, `Diagnosis.LagIsALowerBoundAfter*` and `Diagnosis.OneReplicasClock*`.
