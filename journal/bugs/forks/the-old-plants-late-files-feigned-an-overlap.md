# The old plant's late files feigned an overlap

- **Found by:** The simulator, in about one world of forks in a hundred with a cramped office.
- **Showed as:** A plant was resumed with the snapshot's clock, and the old plant's last files came late. The new plant's first writes lost, and `conflicts` listed them.
- **Cause:** Files that seem late may show that the office's clock is ahead. So the old plant's last write was dated by their arrival.
- **Fix:** Their arrival counts only if they kept the pace of their log time. A pile says nothing of any clock.
- **What failed:** Dating that write by the estimate of the lag. A replica that has restarted has none.
- **Test:** `OrderOfHistories.NorBecauseTheOldPlantsLastFilesCameLate`.
