# A few slow seconds held a catch-up back for over two minutes

**Found by** an independent test of the link: after a path had slowed during a catch-up, the chain was behind for over 130 s.

**Cause.** The rate that a slow diode is found to take stays a ceiling for two minutes, since each try of a higher rate delays live data. So it did long after the path was quick again.

**Fix.** If the link has been seen to carry a third more, a ceiling lasts half as long as the slow spell has so far, from 2 s up to those two minutes.

Seconds from the slowdown until the office is current, in virtual time, before and after. The link has 100 Mbit/s, the budget is 10 minutes and 30 s, and the outage took 9 minutes.

| It slows to | For 5 s | 10 s | 20 s | 60 s | For good |
|---|---|---|---|---|---|
| 10 Mbit/s | 101, 28 | 101, 32 | 101, 43 | 101, 83 | 101, 101 |
| 7 | 19, 19 | 144, 34 | 144, 48 | 144, 80 | 227, 223 |
| 5 | 22, 22 | 148, 33 | 148, 50 | 148, 101 | 373, 370 |

A link that stays slow takes as long as its rate needs, and the plant states that time. A leader that has only ever seen it slow still tries a higher rate every two minutes, as the manual says.

**Cost.** A link that slows for good is tried about ten more times in its first four minutes. Each try delays live data: over five minutes, the 99th percentile of lag rose from 0.13 to 0.22 s, and the most stayed at 0.32 s.

**Test.** `BadDiode.ACatchUpGoesOnSoonAfterASlowSpell`.
