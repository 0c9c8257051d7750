# A failover halted a chain that was healing

**Found by** an independent test of the link, behind a diode that was slower than `link.mbit`. For some seconds after a failover the office raised `gap_overdue`, with a code that nobody needed.

**Cause.** A new leader states the budget's catch-up until it has learnt the diode's rate. The office held the gap's whole wait against that.

**Fix.** A gap is overdue by the longest catch-up that the plant has stated during its wait.

**Cost.** If a link truly gets faster meanwhile, the alarm comes no sooner for it.

**Test.** `LinkAlarms.AGapIsNotOverdueByAShorterCatchUpThatIsStatedLater`.
