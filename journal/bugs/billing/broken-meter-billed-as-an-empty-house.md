# A meter that was broken for three weeks was billed like an empty house

- **Found by:** Reading the manual's list of faults without a trace. 0.2.0 has it too.
- **Showed as:** A register that stood still for over three weeks gave a short total as `ok`, even after it had caught up or been exchanged.
- **Cause:** The search after the period gave up after three weeks, and any standstill of that length counted as a rest.
- **Fix:** The search follows a standstill to its end, for up to a year, and then back to its start. It is judged [by how it ended](freeze-billed-as-a-rest.md), like any other. Of
  1,482 meters that froze or died for over three weeks, 1,316 were billed wrongly, and none is now.
- **Cost:** An idle meter is read up to a year ahead. The months of an empty house are `stuck` once its meter is exchanged before it has moved again.
- **Beyond any fix:** Take a meter that breaks at some moment, and a house that is left and switched off at that moment. Until either register changes, both give the same samples
  at the same times. A function of the samples gives both the same answer, and their true totals differ. So it bills the broken meter wrongly, or never bills an idle one, such as a spare
  feeder or a summer house. Weir waits three weeks and then bills, and withholds the total again if the end shows a fault. Only `quality` can tell them apart sooner.
- **Test:** `EnergyPauses.AStandstillOfMonthsIsJudgedByHowItEnds`, `EnergySites.AFreezeAtASiteThatNeverRestsIsNotBilled`, and
  `Energy.KnownBugAMeterThatHasBeenBrokenForThreeWeeksIsBilled`.
