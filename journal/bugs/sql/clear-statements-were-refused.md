# The checks against guessing refused three clear statements

**Found by** an independent test of this release's fixes to SQL.

**Symptom.** `approx_quantile(value, 0.95)`, `epoch_ms(n)` in the zone `Etc/UTC`, and `try_strptime` on a text such as `n/a` all failed.

**Cause.** Decimals had lost their cast to `FLOAT`, only one name of UTC was known, and the check of zones threw in a function that only tries.

**Fix.** That cast is a last resort, the other names count, and `try_strptime` gives NULL.

**Test.** `WhatIsClearIsNotRefused` in `exactness_test.cc`.
