# `trend` held new and integer sensors for ever

- **Found by:** Reading the manual's caveats.
- **Showed as:** A float with five samples, or an uneven integer, kept coverage 1 for weeks after its last sample.
- **Cause:** Both were taken for states.
- **Fix:** From three samples on, the rule for uneven series applies: a day, or ten times the longest pause. An integer
  is a measurement if it has taken over eight values, one beyond ±40.
- **Undone:** Taking small integers that skip values for measurements gave up setpoints and alarm codes after a quiet day.
- **Beyond any fix:** A setpoint that is written as 0.95 and corrected to 0.96 ten seconds later gives the same two samples as a sensor that reports twice and dies.
  A temperature in whole degrees with a deadband of one gives the same samples as a tap changer. The first of each pair must be held and the second not, or the other way round,
  and no function of the samples can do both. 0.2.0 promises to hold them, so they are held. Only `hold` can tell them apart.
- **Cost:** A float setting that has changed two to seven times now needs `hold`, as one with more changes already did.
- **Test:** `Trend.ADeadSensorIsGivenUpEvenIfItIsNewOrReportsWholeNumbers`, `Trend.KnownBug*HeldForEver`.
