# The console misjudged busy relays and breakers of floats

- **Found by:** An independent test of clients.

| Showed as | Cause | Fix |
|---|---|---|
| A polled relay that switches every 20 minutes was drawn through days of silence, over "Last 30 days" | Repeats were counted only in the 600ths of the period that had no change | If most of the period's last 256 samples are repeats, the other 600ths count too |
| A breaker whose 0 and 1 are floats, as `weir load` stores them, had "No numbers" in a quiet period | A float was held only beside samples in the period | Two different states before the period will do. After a lone sample the search goes one step further back |

- **Cost:** Up to three more small statements for a sensor that gives only 0 to 3.
- **Test:** `test_a_busy_relay_has_holes_only_if_it_is_polled` and `test_a_breaker_of_floats_keeps_its_state`.
