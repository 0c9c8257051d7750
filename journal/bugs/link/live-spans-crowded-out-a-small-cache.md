# Live spans crowded out a gateway's small cache

**Found by** an independent test of the gateway, in two ways.

- With a cache smaller than the plant's window, and no fault, live spans pushed out all sealed ones. They took 110 MB with `gateway.cache_max` at 15 MB, or filled a small disk and raised `packets_dropped`. 0.4.0 kept to the bound.
- After a disk of 12 MB had overflowed in a cut of the WAN, a resend at the advised `--mbit` brought nothing. Live spans held 11.3 MB throughout.

**Cause.** Making room counted live spans, but could drop only sealed ones. A gateway that is short of room solves fewer sealed spans, so nothing replaced the live ones.
Since [a gateway keeps them until they are sealed](a-cache-forgot-the-unsealed-end-of-a-history.md), they stayed even after the office had them.

**Fix.** Live spans make way in the same groups as sealed ones, after those, and the oldest first. One that every office has is in the first group. Dropping one that an office lacks raises `cache_full`.

**What would not do.** Dropping only delivered live spans. In the second case they still waited for the slow WAN when the resend came.

**Cost.** A cache with no room even for the window may not keep a history's unsealed end for a restored office.
A disk that overflows now loses live spans that used to wait in its reserve and in memory. In the second case the gap grew from about 900 positions to 1,600.

**Still open.** A resend at the diode's full rate overflows a disk that is smaller than the gap, since nothing can slow the plant but the operator: `AfterAGatewaysDiskOverflowed.KnownBugAResendAtFullRateOverflowsItAgain`.

**Tests.** `ThroughATinyCache.DeliveredLiveSpansMakeWay` and `ThroughAGatewayWithoutATail.LiveSpansThatTheOfficeLacksMakeWayWithAnAlarm`.
