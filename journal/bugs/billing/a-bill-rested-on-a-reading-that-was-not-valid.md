# A bill rested on a reading that was not valid

**Found by** an independent test of an earlier fix. A closing reading with `valid=false` gave a wrong total with the flag `ok`.

**Cause.** Only trends read that field.

**Fix.** Bills read it too, and a token's scope is checked for it.

**Cost.** Such a total is now withheld, also as of an old mark.

**Test.** `test_no_bill_rests_on_a_reading_that_is_not_valid`.
