# `trend` held new and integer sensors for ever

- **Found by:** Reading the manual's caveats.
- **Showed as:** A float with five samples, or an uneven integer, kept coverage 1 for weeks after its last sample.
- **Cause:** Both were taken for states.
- **Fix:** From three samples on, the rule for uneven series applies: a day, or ten times the longest pause. An integer
  is a measurement if it has taken over eight values, one beyond ±40.
- **Left:** One or two samples, and small uneven integers, look just like a setting or a tap position. Only `hold` can
  tell them apart.
- **Cost:** A float setting that has changed two to seven times now needs `hold`, as one with more changes already did.
- **Test:** `Trend.ADeadSensorIsGivenUpEvenIfItIsNewOrReportsWholeNumbers`.
