# Whether a load was suspect depended on the period asked for

- **Found by:** The model of [billing.md](../../billing.md). 0.2.0 has it too.
- **Showed as:** A quarter hour was `suspect` when asked for alone, and `ok` within its month. Two months could be billed and their sum withheld.
- **Cause:** The peak, and all else that is learned, came from the period and a few days around it. Which readings were thinned out depended on the edges too.
- **Fix:** Time is cut into fixed weeks, and each is judged with three weeks on each side (`meter_weeks.h`). Thinning starts afresh each week and knows no edges. A reading
  beside an edge that was thinned out is put back afterward, with the verdict of its step. If two weeks differ on which reading a step starts from, that step is `suspect`.
- **Not chosen:** Learning from all history reads years for one day's answer. A window of a few days would withhold a load that comes once a week, which a month's bill accepted.
- **Cost:** A query reads three to four weeks more on each side, and checks each reading about seven times. For one meter, in single runs on a busy machine, a month of readings at 1 Hz took 266 ms
  where it took 66, and a day 130 ms where it took 4. A day of quarter-hourly readings took 2 ms where it took 0.3.
  A mark is refused once retention has erased rows within that reach, where it was three days.
  A series that keeps falling, over 16,384 times a day, keeps only twelve readings a minute after that, and a side ends at 65,536 readings, so that the longer reach fits in memory.
- **Test:** `Energy.WhetherALoadIsSuspectDoesNotDependOnThePeriod`, `EnergySites.AnIntervalIsTheSameInEveryPeriodAndTotalsAddUp`.
  `MarksTest.AnInvoicePassesWhileTheReadingsAroundItAreKept` now keeps seven weeks of readings, and finds the first invoice that passes to the second.

**A regression of this fix**, found by an independent test: a pump that is tried once a month was `suspect` in every period, since seven weeks never hold three runs. A week with a
`suspect` step is now judged again with 26 weeks on each side, which still depends on that week alone. A mark then needs that much history. A load that comes under three times in that time needs
`energy_max`, where a period of years once accepted it. `EnergyPauses.ALoadThatComesOnceAMonthIsBilled` shows it.
