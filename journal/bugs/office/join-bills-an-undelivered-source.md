# A join turned off "No short invoice"

Found by an independent test of billing. `energy_total(...) JOIN series USING (source, ...)` gave 36,000 Wh for a
true 72,000 while one source's link was down. The same choice of meters in `WHERE` was refused.

**Cause.** A join hands the scan the values that its other side has. The scan chose its sources after taking
those in. The other side had no row of the lagging source, for the very reason that the check exists, so that source was never
checked. The checks of a mark (its sources and positions) were skipped in the same way.

**Fix.** A bill, and any scan as of a mark, chooses its sources by the statement's own conditions, and checks each. The join's values then
only spare the reading. Its values for series and times stay in use: rows outside them cannot join, so whether retention has erased
them does not matter.

**Cost.** A bill that is joined with a table needs every source. A condition on `source` leaves one out.

**Tests.** `PlanningTest.AJoinSparesNoSourceTheCheckOfItsDelivery` and `...OfAMark`.
