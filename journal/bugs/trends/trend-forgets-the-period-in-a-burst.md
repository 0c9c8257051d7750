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
- **Later:** The two polls after a burst of hours were still not held. Once a series has slowed down again, its period is now looked for a day back. That read is made once in a query, and only for a series
  with two silences in a row. A sensor that is made faster, fails within a day and answers once more is held for three of its old periods. A pace that has lasted over a day is the period.
- **Left:** The time from a slow or long burst's last sample to the next poll. Until that poll comes, the samples are those of a sensor that was made faster and failed. When it comes, they are those of one that had an outage.
- **Test:** `Trend.PollsAreHeldThroughALongBurst`, `Trend.ABurstGivesTheSameCoverageInEveryPeriod`, `Trend.ThePollsAfterABurstOfHoursAreHeld`, `Trend.KnownBugTheLastSampleOfASlowBurst*`.
