# A title's mention of UTC let a wrong `--zone` through

- **Found by:** An independent test of fixes.
- **Showed as:** Rows under `Time zone: Europe/Helsinki` loaded with `--zone UTC` if another title said `Exported 10:00 UTC` or `UTC offset: +2`.
- **Cause:** Any `UTC` in a title might have been the zone of the rows.
- **Fix:** One that follows a clock, or names an offset other than zero, is not.
- **Cost:** If such rows really are in UTC, the first title must be taken out.
- **Test:** `test_a_second_title_that_only_mentions_utc_excuses_nothing`.
