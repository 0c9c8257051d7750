# `latest` withheld a value without a word

**Found by** a review of an earlier fix. History was loaded into a series whose other samples had all expired. `latest` and `values_at` then gave NULL, and nothing said why.

**Cause.** The value is withheld since a later sample may have expired. These two tables have no column for a reason.

**Fix.** The answer has a notice with the cause, and says where the value can be had.

**Why there is no value.** The store knows when expired rows were written, but not how they were stamped. So a series that has lost a later sample looks just like one that has lost an earlier one.
To tell them apart, every expiry would have to read its files, cold ones too, and note each series' times. That would not help for what has expired already.

**Cost.** With a named `quality`, the same NULL may mean a bad sample, so there is no notice.

**Test.** `test_rows_that_outlive_older_writes_give_no_wrong_answer`.
