# `trend` forgot a breaker, and polls after a burst

- **Found by:** An independent test of the fixes to `trend`. No release had it.
- **Showed as:** A boolean that was sent three times as true was NULL after a day. After a burst of 50 samples, five polls
  in a row lasted 60 ms each, and two in 0.2.0.
- **Cause:** Two repeats counted as polling. A slower period took five gaps.
- **Fix:** Polling takes nine samples to show. With fewer, floats that are small whole numbers are a state too. A slower
  period takes three gaps.
- **Left:** One more poll was lost than in 0.2.0, until [the earlier period was remembered](trend-forgets-the-period-in-a-burst.md).
- **Cost:** A failed sensor that answers three times is held for three of those gaps.
- **Test:** `Trend.AStateThatWasSentAgainAFewTimesIsKept`.
