# A start under fast clocks ended tokens for good

**Found by:** A review of the fix for leaps of all clocks.

**Symptom:** An office started while its clocks were a year ahead. Its read and admin tokens with an expiry got 401, also after the clocks were put right.

**Cause:** A node that starts cannot see a leap, so it recorded those expiries at once. It had to, since until then each node judged a token by its own clock, and a slow one would have served it.

**Fix:** Every node also judges a token by the site's clocks. So an expiry that is over an hour old at a start can wait a day to be recorded, whatever the role. At first a node went by the earlier of two clocks, and by its own until it heard one. An independent test revived a token both ways. It now goes by the later, and a plant node that has heard none takes no write or command under a token with an expiry.

**Cost:** A token that ran out during a long stop of the whole site gets 503 for a day, and only then 401. If only two clocks are heard and one is past a token's end, both nodes answer it with 503.

**Test:** `test_a_start_under_fast_clocks_ends_no_token` and `test_a_slow_clock_serves_no_token_whose_end_is_yet_to_be_recorded`.
