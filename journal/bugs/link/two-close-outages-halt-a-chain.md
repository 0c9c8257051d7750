# Two close outages halt a chain (open)

**Found by:** The project's own tests, and on real processes by an independent test. Two outages of 40 s, a second apart, halted a chain with a budget of 45 s, on a link that was nearly idle.

**Cause:** The window holds one outage and three catch-ups, however much link is spare. No window could hold any number of outages, but two would fit.

**Tried, and taken back:** Mixes over a window twice as long would double the link, memory and disk that the repeats take. So the spans that had left the window were sent plain instead, four times in each `budget.outage`, until they were two and a half outages old. That used only spare link, or 3% with `fastest`.
Two outages of 2 minutes then healed unaided in 49 s. But five of the sender's tests failed. On a diode slower than configured, the lag at p99 was 1.26 s, for a limit of 0.25 s. One stated catch-up was 15 s where the truth was 21. The rate came back more slowly after a stall, a slow disk no longer showed in the stated catch-up, and the bound on the age of repeated data no longer held.
Some fifty tests of the office failed too, most of which need a gap that stays open. None of this was traced. A halt with an alarm and a resend code was judged the lesser fault.

**Test:** `NarrowLink.KnownBugTwoCloseOutagesNeedAResend`.
