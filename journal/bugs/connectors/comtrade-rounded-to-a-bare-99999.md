# COMTRADE rounded a value to a bare 99999

**Found by** an independent test of an earlier fix. 99999.00000000001 was written as the mark of a missing value.

**Cause.** The value was tested before it was rounded.

**Fix.** The text is tested.

**Test.** `test_a_true_99999_is_not_written_as_the_mark_of_a_missing_value`.
