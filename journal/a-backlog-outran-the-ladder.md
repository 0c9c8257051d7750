# On a small link, an outage beside a backlog or failovers did not heal

**Found by** random stories for the real sender and receiver: one outage within the budget, among stalls, storms and failovers. On links of 3.8 to 4.6 times the live data, 9 of 450 never became current.
An independent test of the link saw the same with a failover every 11 s.

**Causes.**

- A backlog's spans all have the same age, since the window counts only time spent sending. They fell due on a rung at once, and left the window before the rung had worked them off.
- A backlog counted every sealed span as having had its first flight, also those that it did not carry. The office then lacked their files, and could not cancel them out of a rung's packets.
  A failover just after a seal makes a small backlog.
- A new leader began without a ladder until it had planned, and so passed over what the rungs were late with.
- First flights had a tenth of slack, but only nine tenths of the overlay's packets. So they never made up for a storm, and each lost file then waited for minutes.

**Fix.** While the link has room for the ladder, a span stays in the window until the two oldest rungs have sent it, for at most three windows. A backlog begins at the oldest span that has not flown, and takes new spans sealed.
A new leader keeps the ladder for a minute. Beside the ladder, first flights may have nearly all of the overlay's packets.

**What failed on the way.** The backlog at first carried the unsent live spans a second time, and took too long.

**Cost.** After a long stall on such a link, plant and office keep their files for longer. The backlog leaves up to a tenth more slowly.

**What stays.** A failover makes each rung begin its span anew. On the smallest links, leaders that last less than about four seal intervals each therefore get too little out, for as long as that goes on.
The chain then halts with a code.

**Tests.** `LadderTest.HealsAnOutageThatTakesABacklogAlsoUnderNewLeaders`, `LadderTest.InHalvesHealsThoughLeadersKeepChanging`, `LadderTest.FirstFlightsMakeUpForAStorm`.
