# `trend` forgot a sensor's period in a long burst

- **Found by:** An independent test of the fixes to `trend`. 0.2.0 loses two polls, and the first fix lost three.
- **Showed as:** A sensor that was polled every 15 minutes recorded 50 samples of a disturbance. The last of them, and the next two polls, lasted 60 ms each.
- **Cause:** Only the last 32 samples told the period, and the burst had pushed out all polls.
- **Fix:** When a periodic series, or three gaps that are alike, are followed by a much shorter gap, the period is remembered for the first 15 minutes of the faster pace.
  A query reads that far back only for a series that seems to fall silent near the period's start, so a bucket is still the same in every period.
- **On the way:** At first only the last three gaps counted, and an independent test lost the period with one missed poll (`Trend.AMissedPoll*`).
- **Not chosen:** Keeping 1,024 samples of every series before the period would take a gigabyte for 40,000 sensors, and read three years of a daily one.
- **Cost:** A sensor that is made over 100 times as fast and fails within 15 minutes is held for three of its old periods. After a slower burst, the time until the next poll has no value.
  The samples up to a burst's last are the same whether a poll follows or none, so one of the two must be wrong. Each dead sensor takes a few more reads.
- **Left:** A longer burst gives the same samples as a sensor that was made faster, failed and answered twice more. So does, as far as Weir looks back, one that follows another by under three polls.
- **Test:** `Trend.PollsAreHeldThroughALongBurst`, `Trend.ABurstGivesTheSameCoverageInEveryPeriod`, `Trend.KnownBugTheSecondPollAfterABurstOfHoursIsNotHeld`.
