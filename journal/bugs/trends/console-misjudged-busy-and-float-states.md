# The console misjudged busy relays and breakers of floats

- **Found by:** An independent test of clients.

| Showed as | Cause | Fix |
|---|---|---|
| A polled relay that switches every 20 minutes was drawn through days of silence, over "Last 30 days" | Repeats were counted only in the 600ths of the period that had no change | If most of the period's last 256 samples are repeats, the other 600ths count too |
| A breaker whose 0 and 1 are floats, as `weir load` stores them, had "No numbers" in a quiet period | A float was held only beside samples in the period | It is held if its last samples go to and fro between two states. At first any two states did, and a test of that drew a dead wind gauge as live |

- **Cost:** Up to nine more small statements for a sensor that gives only 0 to 3.
- **Test:** `test_a_busy_relay_has_holes_only_if_it_is_polled`, `test_earlier_samples_tell_*` and `test_a_breaker_of_floats_keeps_its_state`.
