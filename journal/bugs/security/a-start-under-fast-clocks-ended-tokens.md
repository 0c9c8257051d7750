# A start under fast clocks ended tokens for good

**Found by:** A review of the fix for leaps of all clocks.

**Symptom:** An office started while its clocks were a year ahead. Its read and admin tokens with an expiry got 401, also after the clocks were put right.

**Cause:** A node that starts cannot see a leap, so it recorded those expiries at once. It had to, since until then each node judged a token by its own clock, and a slow one would have served it.

**Fix:** Every node also judges a token by the site's clocks. So an expiry that is over an hour old at a start can wait a day to be recorded, whatever the role.

**Cost:** A token that ran out during a long stop of the whole site gets 503 for a day, and only then 401.

**Test:** `test_a_start_under_fast_clocks_ends_no_token` and `test_a_slow_clock_serves_no_token_whose_end_is_yet_to_be_recorded`.
