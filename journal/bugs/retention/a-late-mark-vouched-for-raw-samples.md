# A late mark vouched for raw samples

- **Found by:** A review of [the same fix for trends and bills](../billing/bad-samples-count-once-their-marks-expire.md).
- **Showed as:** A good quality was written late, with an old time, and outlived a later bad one. `read_samples` and `values_at` with a named `quality` then took the bad samples for good.
- **Cause:** They read the marks that were left, and did not ask whether any had expired.
- **Fix:** A back-filled mark vouches only for a sample of its own time. For any other, `values_at` and `read_latest` give NULL, and `read_samples` leaves it out, as it does one whose good mark has expired.
- **What failed:** At first `read_samples` was refused, unless the mark lay within a minute of the last expired write. An independent test showed that a feed which is steadily later than that always has such a mark, so plain queries were refused for good.
- **Found beside it:** A trend of a renamed sensor still trusted a late mark, since its first change is dated at the start of the reading. Such a trend now always looks at the marks' own times: `test_nor_for_a_sensor_with_a_former_name`.
- **Cost:** History that is loaded under a key with expired marks, and has no mark of each sample's own time, is left out. An independent test showed that nothing said so. A replica's pages have no room to tell of rows that they lack, so the notice now comes with every such query of a source where rows have expired. Where marks are stamped before the last expired write, the scan reads their times and the samples' once more.
- **Tests:** `test_nor_does_it_for_raw_samples`, and `LateMarks.*`.
