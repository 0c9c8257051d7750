# Days began at 01:00 after a day without a midnight

- **Found by:** An independent test of billing.
- **Showed as:** In the Azores, days from 2024-03-31 had 96, 96 and 92 quarter hours, for 92, 96 and 96.
- **Cause:** Steps were added to the start's time of day. Likewise, a bare date with two midnights meant the second,
  which gave its first hour to the day before.
- **Fix:** A bare date is the day's first instant. From such a start, whole days and months lead to the first instants
  of other days.
- **Cost:** None.
- **Test:** `tests/test_billing_days.py`.
