# The office's tests ran on a budget that no site has

**Found by** a review of changed tests. When the plant began to repeat for three outages, all of the office's unit tests were given `outages = 1`. So none met the default, with its tail of plain repeats.

**Fix.** They use the default. A test takes `kWithoutATail` only if it needs a gap to last, or must show that data came from the office's or a gateway's own disks, which the tail would hide.
To find the second kind, a trial build named each test in which all replicas fell over 29 s behind, and those were read one by one.

**What the default showed.** 91 of 944 tests failed, nearly all because the tail healed the gap that they needed. As a trial, each was run at the default with its long waits 64 s longer, so that it had a gap and a tail at once. 81 then passed. Of the rest:

| Tests | Why |
|---|---|
| 8 | The stage differed: the tail split a gap in two or shortened it, a last tick was lost, or a time in the test no longer held |
| 1 | The clocks of both sites were fast for less than the longer outage, which is [a limit](../../../docs/reference/guarantees.md#limits) |
| 1 | The advised rate of a resend was lower, since the tail fills a gateway's small disk again |

One of the 81 failed without the longer wait for a cause in the product. A gateway took all that the tail still reached for needed, so it left its disk without a free byte, and raised `cache_full` late.

**Cost.** None.

**Tests.** `office_test`.
