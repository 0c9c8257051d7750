# A late mark vouched for raw samples

- **Found by:** A review of [the same fix for trends and bills](../billing/bad-samples-count-once-their-marks-expire.md).
- **Showed as:** A good quality was written late, with an old time, and outlived a later bad one. `read_samples` and `values_at` with a named `quality` then took the bad samples for good.
- **Cause:** They read the marks that were left, and did not ask whether any had expired.
- **Fix:** A back-filled mark vouches only for a sample of its own time. For any other, `values_at` and `read_latest` give NULL, and `read_samples` is refused with the reason.
- **What was rejected:** To leave the samples out would empty a load of history without a word. To refuse always would stop plain queries, since every live mark seems back-filled for a moment before it expires. So a mark within a minute of the last expired write counts as expired.
- **Cost:** Where marks are stamped before the last expired write, the scan reads their times and the samples' once or twice more. One such series refuses a `read_samples` of many.
- **Tests:** `test_nor_does_it_for_raw_samples`, and `LateMarks.*`.
