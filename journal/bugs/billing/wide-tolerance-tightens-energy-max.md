# A wide `tolerance` tightened `energy_max`

- **Found by:** An independent test of billing. 0.2.0 has it too.
- **Showed as:** With a tolerance of 30 minutes, a sound meter that was read hourly was `jump`.
- **Cause:** The tolerance was taken off both ends of every step, so an hour counted as one quarter.
- **Fix:** `energy_total` takes off a minute at most, and counts the time that an edge's reading lies outside the period.
- **Cost:** None.
- **Test:** `Energy.AWideToleranceDoesNotTightenATotalsLimit`.
