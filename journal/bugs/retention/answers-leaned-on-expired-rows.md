# Answers took expired rows for rows that had never been

**Found by** independent tests of billing and of the core. A withheld total became `ok` once the quality or serial number that withheld it had expired, by a shorter rule or because it was written only on change.
After a back-fill, the middle of a period expired first, and its reset with it: 4,680 was billed for 7,680. A back-filled sample outlived a later one, so `latest`, `values_at` and `trend` showed an open breaker as closed.

**Cause.** Rows expire in the order of their writing. Only a query under a mark asked what had expired.

**Fix.** Each of these readers asks when a series' last expired row may have been written. It withholds what rests on a sample that is stamped no later, or on the absence of a sibling's. A former name's source is asked too.

**What was rejected.** The guard of marks refuses a whole query. A bill reads weeks around its period, so that would have stopped ordinary bills at every plant.

`trend` made the same mistake with [its own marks](../billing/bad-samples-count-once-their-marks-expire.md).

**On the way.** A trend of a renamed sensor was withheld when its former name had only rollups left, though those show that nothing is missing.
A reader now says whether a rollup will do. `KeptRollups.AreNotTakenForNoSamplesOfAQualityOrAFormerName` shows that.

**Cost.** Nothing records the times of expired rows. So history that is loaded into a series after it has begun to expire counts as back-filled, and so do the samples of a device whose clock is slow by more than the retention.
Expired samples that were stamped ahead of their writing are not taken into account. A node of 0.4.0 says nothing of a former name's expiry.

**Test.** `tests/test_expired_bills.py`.
