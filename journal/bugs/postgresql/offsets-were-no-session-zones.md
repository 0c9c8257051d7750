# A JVM whose zone is an offset could not connect

- **Found by:** A check of the manual against the drivers. 0.2.0 has it too.
- **Showed as:** JDBC sends a JVM's zone of GMT+05:45 as `GMT-05:45`, and the session was refused.
- **Cause:** ICU reads such a name with a number format, and DuckDB's copy of it has none. So it knew only the zones of places, and whole hours.
- **Fix:** `engine/library_mends.cc` takes the place of the function that reads the name. It takes only Abseil's spelling, `Fixed/UTC+05:45:00`, into which the port turns JDBC's, unless IANA has a name for it. `SHOW TimeZone` gives that name, so that a statement can use it.
  `GMT+05:45` in a statement stays refused, since ICU and PostgreSQL give it opposite signs. Groups by such a zone's hours are cut by the minute unless the offset is in quarter hours.
- **On the way:** A place that has kept the offset since before 1970 served at first. There are only five, and Nepal is not among them.
- **Cost:** None.
- **Test:** `test_a_zone_that_is_an_offset_counts_westward`, `DatabaseTest.AZoneThatChangedItsClocksAtAnOddMinuteIsGroupedByIt`.
