# An expired number named `valid` withholds a bill

**Found by** an independent test of [an earlier fix](bad-samples-count-once-their-marks-expire.md). A meter had a numeric field `valid`, which marks nothing. Once a rule had expired it, the total was NULL with `unknown_quality`.

**Cause.** A type belongs to a sample, and expires with it. So what is left of a `valid` that was 0 is what is left of one that was false, and that bill must be withheld.

**Still open.** A fix needs the store to keep the types of expired rows, and would not help with rows that have gone already.

**What was rejected.** Ignoring the expiry of `valid` bills readings that were marked bad. Judging by the rows that are left does so too, where a replaced device changed the type.

**Test.** `test_an_expired_number_named_valid_withholds_nothing`, which is expected to fail.
