# A frozen register was billed until it caught up

- **Found by:** Reading the manual's list of faults without a trace.
- **Showed as:** A value that froze before the month's end gave a short total as `ok`, and `stuck` only once it had
  caught up.
- **Cause:** A standstill was judged only by the leap that ended it.
- **Fix:** A meter that was at work, and now stands for over twice its longest pause, is `stuck` until it moves on or
  has stood for three weeks.
- **Elsewhere:** A silence after the standstill can hide the catch-up, so that standstill is `stuck` too
  (`Energy.AStandstillThatEndsInASilenceMayHaveCaughtUpInIt`).
- **Left:** A meter that is broken for longer reads exactly like an empty house. A plausible wrong reading, and either
  of a meter's only two, reads exactly like a right one. No rule can withhold these and bill their sound twins.
- **Cost:** A site that really shuts down waits up to three weeks for that bill, or is billed up to the standstill.
- **Test:** `Energy.ABusyMeterThatStopsWaitsUntilItMovesOrHasStoodForThreeWeeks`.

[One rule for all standstills](freeze-billed-as-a-rest.md) has since replaced this one.
