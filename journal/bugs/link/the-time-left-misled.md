# The time left of a catch-up misled

**Found by** the project's own measurements ([the time left](../../time-left.md)).

| Case | Cause | Fix |
|---|---|---|
| In a resend it was off by up to 435% | The solver counted only the blocks that it had heard of | It adds the rest of the gap, at the bytes for each position that the resent spans have had |
| A replica's restart reset the share done | Only that replica's memory had the start of the catch-up | It goes on from the share that its peers report |
| A backlog's end was 8% too late | Its bytes were multiplied by 1.15, for parity that is no longer sent | The factor is 1.05 for a plant that sends mixes. That is reckoned from the plan, and was not measured again |
| On a small link the first time shown could be 22% off | A pace from five spans' gain is uncertain by a fifth | It waits for seven |
| After a short outage a time was shown in under a third of the readings, and the test had been lowered to a fifth | The end had to stand still within a tenth of the time left, though the sweep makes it waver by more | It may waver by a twelfth of the whole. The test asks for a third again |

**Still open.** After outages of 30, 60, 90, 120 and 180 minutes, the worst error was 75, 43, 57, 20 and 46% of the time left. Useful packets come in spells, as the sweep goes in and out of the gap, and the last columns straggle.
The office does not know the sweep's further course. Worked by hand on two of those traces, the plant's stated time as the pace gave 18% and 38%, so that was not built.

[Shorter runs of the sweep](a-short-outage-missed-its-stated-catch-up.md) then brought the worst error to 35, 41, 18 and 14%, after 30, 60, 90 and 180 minutes.
A replica that restarts late in a short catch-up seldom shows a time. The few that it shows are off by up to three quarters, so showing more of them would mislead.

**Cost.** None.

**Tests.** `TimeLeft.*`, of which the two with `KnownBug` in their names are expected to fail.
