# The console held a breaker's state past a text

- **Found by:** An independent test of clients.
- **Showed as:** A breaker whose last sample was `Comm Fail` was drawn as closed up to now. `trend` and `values_at` had no value.
- **Cause:** The chart fetched only numbers, and held the last of them.
- **Fix:** For a state, it also fetches the times of texts, and ends the line at each.
- **Cost:** One more query for such a chart.
- **Test:** `test_a_text_ends_a_breakers_state`.
