# A brief leap of all clocks ended a collector's token for good

**Found by:** An independent test of the recording of expiries, before its release.

**Symptom:** A plant's time server was years ahead for 5 s. A token with two years left got 401 from then on.

**Cause:** An expiry was recorded as soon as the clocks agreed, but clocks with one server agree on its mistakes.

**Fix:** It is recorded at once only if it was under an hour away at the reading before. Otherwise the clocks must stay past it for a day, and the token gets 503 meanwhile.

**Test:** `AnExpiryThatTheClocksLeapPastIsFinalOnlyAfterADay` and `test_one_clock_neither_ends_a_token_nor_revives_it`.
