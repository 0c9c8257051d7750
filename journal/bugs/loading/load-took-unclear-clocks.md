# The load took clocks that had lost a part

- **Found by:** An independent test of clients, as a lead.
- **Showed as:** Under a 12-hour clock without AM and PM, the afternoon was stored in the morning. Milliseconds without leading zeros put `.87` at 870 ms. Both gave exit 0.
- **Cause:** Each cell is a sound time by itself.
- **Fix:** `unclear_clocks.h` stops the load if a sensor's rows go back in just that way, and no row of the file rules it out.
- **Left:** A file in which no row goes back, such as one of an afternoon alone, is the same as a sound one. One with its newest row first is not seen.
- **Test:** `test_a_clock_that_has_lost_a_part_stops_the_load` and the one after it.
