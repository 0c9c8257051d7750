# The office did not show that a gateway's spans were stuck

**Found by** an independent test of the core. A WAN that dropped large packets stopped a chain for 270 s. The gateway raised `spans_stuck`, but the office showed `repairing` and no alarm.

**Cause.** A gateway passed on only the alarms that concern all its chains. The office's own `gap_overdue` waits for two stated catch-ups.

**Fix.** That alarm goes with its chain's progress to the office that it is about. It does not put the blame on the gateway.

**Not tried** on a real WAN that drops large packets. If the note with the alarm is itself too large for it, the office raises `gateway_silent` instead.

**Cost.** None.

**Test.** `ThroughAGateway.SaysWhyItsOldestSpanReachesNoNode`.
