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

**Leaders that do not last.** At first a failover still made each rung begin its span anew, and the first flight too. Such a span takes one or two seal intervals, so leaders that lasted less never finished one.
The sender's note now has the count of shards that have left. In virtual time, with seals of 20 s and an outage of 5 minutes, it took this long to heal:

| A failover every | 13 s | 27 s | 47 s | never |
|---|---|---|---|---|
| 4 times the live data, before | over 50m | over 50m | 16m55s | 14m12s |
| now | 15m54s | 14m54s | 14m34s | 14m12s |
| 4.6 times, before | over 50m | over 50m | 6m7s | 5m20s |
| now | 7m22s | 5m37s | 5m26s | 5m20s |

One test then failed, and it failed without that change too at other periods. A new leader judged by the window's length whether there had been a ladder, and the window grows slowly. Until it had, the backlog after
a failover left out a first flight that was under way. The note now shows whether there was a ladder. With that, all of 54 periods from 8 to 30 s healed on half a ladder.

The note is up to 2 s old, so each failover still sends about a second twice. That is a smaller link: at 3.7 times, a failover every 13 s for the whole of the catch-up left too little, and one every 27 s did not.

**Tests.** `LadderTest.HealsAnOutageThatTakesABacklogAlsoUnderNewLeaders`, `LadderTest.InHalvesHealsThoughLeadersKeepChanging`, `LadderTest.FirstFlightsMakeUpForAStorm`, `Ladder.HealsThoughNoLeaderLastsForTheFlightOfOneSpan`.
