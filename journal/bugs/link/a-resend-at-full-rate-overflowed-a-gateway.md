# A resend without `--mbit` overflows a gateway's disk again

**Found by** the project's own tests, and by an independent test of the gateway. The gap is larger than the disk, and the resend comes at the diode's rate. The chain halts again.

**Cause.** A gateway cannot keep more than its disk holds, and cannot slow the plant. Only what a person carries there can. The rate is only in the alarm's text, and is missing until a backlog has shown it.

**What was tried, and taken back.** After a gateway's `cache_full`, the code carried the WAN's rate as a further group of digits, and the office showed no code until that rate was known. On a slow WAN the code alone then worked. An independent test found two regressions that were worse than the bug:

- On a fast WAN with a long round trip, or beside a full office, the rate was never measured. So a halted chain never showed a code.
- Spans that are always under way passed for a backlog, so the live data's rate passed for the WAN's. The code then held a fast link to 0.6 Mbit/s.

**Still open.** A further attempt needs a rate that is measured only while spans queue, and must never withhold a code.

**Test.** `AfterAGatewaysDiskOverflowed.KnownBugAResendAtFullRateOverflowsItAgain`.
