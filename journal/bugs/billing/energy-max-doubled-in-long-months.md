# `energy_max` was doubled in long months and days

- **Found by:** An independent test of billing.
- **Showed as:** With `step := '1 month'` and a limit of 2,000,000, October gave 3,387,924 as exact.
- **Cause:** A step was a nominal 30 days or 24 hours, and a longer interval was rounded up to two.
- **Fix:** `EnergyLimit` counts steps by the period's real edges.
- **Cost:** None.
- **Test:** `test_a_month_of_31_days_gets_energy_max_once`, and `Energy.ALongMonthIsOneStep`.
