# A stuck replica's time hid a risk of an admission

**Found by** looking for others of the kind of [the status's fault](the-status-gave-a-time-that-a-ruling-had-taken-back.md).

**Cause.** `admit` names the risk `unheard-writes` unless the chain is complete through the admitted writes, and `retire` audits how far a plant has delivered. Both took the latest time of any replica. One with a full disk that had not come to a break still gave the time which that ruling took back.

**Fix.** Only the replicas in the newest era count (`complete_through_among`).

**Test.** `StuckBeforeABreak` gives both commands such reports.
