# The last fixes reopened small faults

An independent test of those fixes found them.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| With `--tag-column Serial`, one meter's file overwrote another's of the same logger | Meter passed for the description of a serial number | Undone, so `Serial,Name` needs an option again | `test_load_cases.py`, "a logger's serial number" |
| `1 / (1 / a + 1 / b) + c` was NaN for zeros | An infinite sum had an infinite numerator | It is 1 or -1 over 0 | `test_postgresql_forms.py`, the forms with quotients by zero |
| July rows under `Europe/Helsinki (EET)` loaded with Stockholm's zone | The short name counted beside the place, and its offset fitted another zone's summer time | A place goes first, and a short name's offset fits only a zone that keeps it all year | `test_load_times.py`, `*names_another*` |
| The console drew a dead float watchdog as live | It goes to and fro like a breaker | None. A limit of 16 samples in its last day hid busy pumps, and was undone | `test_a_busy_state_of_floats_is_held`, `test_a_dead_watchdog_*` |
| A file with a byte order mark was told to give the `--encoding` that it had | The mark goes first | The error says so | `test_load_cases.py`, "stands before another encoding" |
| `j->t.from->>'b'` failed | The column passed for `FROM` | Not after a dot, unless that ends a number | `ArrowsTest.AColumnThatIsNamedFromEndsNoItem` and the next |
