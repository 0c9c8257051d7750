# `trend` took three quick samples for a series' period

- **Found by:** Independent tests of billing and of SQL.
- **Showed as:** A current that was polled every 10 s had coverage 0.12 and the fault's mean after a trip. A failed
  sensor that answered twice, an hour apart, was held for three hours.
- **Cause:** The period was the last gap that was like the one before.
- **Fix:** It is the median gap, or a longer one that three gaps in a row reached. The median alone would take 16 samples
  to follow a slower rate, and would yield to a long burst.
- **Cost:** A series that slows down loses coverage for its first three gaps, and not two.
- **Test:** `Trend.AFewGapsThatAreAlikeAreNoNewPeriod`.
