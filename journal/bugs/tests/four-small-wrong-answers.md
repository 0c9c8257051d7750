# Four small wrong answers that stay open

Independent tests of clients and of fixes found them. None of the fixes below was built.

| Showed as | Cause | Why it stays | Expected to fail |
|---|---|---|---|
| January rows under `Time (UTC+2)` load with `--zone Europe/Stockholm` | An offset fits a zone that has it at any time of year | An export that was made in summer has that heading above local times, and must load | `test_a_summer_offset_*` |
| An empty string in InfluxDB 2's CSV gives no sample | It is written just as a null is | The empty windows of `aggregateWindow` would become samples | `test_an_empty_string_of_*` |
| `SELECT time::time ... ORDER BY time` sorts by the instant | PostgreSQL names a cast after its operand, and DuckDB does not | Renaming casts would change the columns and the order that present programs get | `test_order_by_a_name_*` |
| asyncpg sends `[1.5]` as `[1]` to `extract(hour FROM time) = ANY($1)` | The hour is an integer, so the list is described as one of integers | Another type for `extract` would change every answer that has one | `test_a_list_that_is_compared_*` |

A register that is refreshed only weekly has the readings of a site that takes all its energy in one hour of the week (`KnownBugARegisterThatIsRefreshedOnlyWeeklyIsBilled`).
