# The load missed UTC in a longer title

- **Found by:** An independent test of clients.
- **Showed as:** Rows under `Time zone: (UTC) Coordinated Universal Time` or `Time zone: UTC;Interval: 15 min` loaded with `--zone Europe/Stockholm`, an hour off. So did January's under `Time (UTC+1)` with `--zone +02:00`.
- **Cause:** A bare UTC counted only if it was the whole title. A fixed zone could be an hour beyond a stated offset in any season, as its summer time.
- **Fix:** UTC or GMT counts as the title's zone, and GMT also allows British time. For offsets from -1 to +2, the extra hour is allowed only in Europe's summer.
- **Also,** from a test of the earlier fixes: April's rows under `EET` loaded with Stockholm's zone, which has that offset half a year later too. A zone must now have it in all four seasons.
  And the offset in `Exported 10:00 (+0100)` excused another zone than the title's. One in brackets after a clock no longer counts.
- **Test:** `test_a_title_that_names_another_place_stops_the_load` and `test_a_heading_that_names_another_zone_stops_the_load`.
