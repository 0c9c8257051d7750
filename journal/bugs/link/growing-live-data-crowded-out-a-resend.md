# Live data that grew by half crowded a resend out of its limit

**Found by** an independent test of the link, at little more than the least `--mbit`.

**Cause.** Two rules disagreed. A limit was accepted at one and a half times the live data, but raised only once the live data alone was above it. Between the two, live spans took the whole limit.

| Option | |
|---|---|
| Send the resend before live spans | It never breaks the limit, but the second pass then delays a chain that has already healed. Not built |
| Raise the limit after 30 s in a row under one and a half times | Bursts that are shorter would starve the resend for ever. Not built |
| **Count the bytes that the resend is short of** | Chosen. One back-fill is paid off within the limit. A shortfall that lasts 30 s is made up for at twice the live data, and then the limit holds again |

**Measured** in virtual time, for a gap of 30 s at the least rate. Both passes took 134 s with steady live data, and 126, 106 and 66 s when it grew 1.2, 1.5 and 5 times.

**Cost.** Live data that grows by less than half can now lift the limit for a while. It used to be raised to four times the live data, and for good.

**Tests.** `CrowdedResend.*`.
