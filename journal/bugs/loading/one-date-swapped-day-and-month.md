# One date swapped the day and month of a whole file

- **Found by:** An independent test of clients.
- **Showed as:** A file of January, day first, had one row dated `01.30.2024`. Under `--skip-bad-rows`, 264 sound rows were stored in other months and 454 were dropped, with exit 0.
- **Cause:** The first date that only reads month first began the survey again in that order. The dates that proved the opposite were then bad rows.
- **Fix:** Proof of both orders stops the load, which shows one date of each and asks for `--date-order`.
- **Cost:** A file with one such slip needs that option as well as `--skip-bad-rows`.
- **Left:** If no sound date has a day beyond 12, the slip is the only proof, as one such date is in a sound file (`test_one_slipped_date_*`).
- **Test:** The cases "date order: ... have both" in `tests/test_load_cases.py`.
