# A retention pattern that could match nothing was accepted

**Found by** an independent test of the operator's tools.

**Symptom.** `meter[, ]=10y`, without its last `*`, passed `weir check`, and the meters were erased with the rest.

**Cause.** Only a pattern with no space and no wildcard was refused.

**Fix.** The pattern is run against the grammar of `KEY FIELD` (`retention_pattern.cc`). Tags out of order are refused too, and so is a rule after
any pattern that matches everything.

The first test for "matches everything" tried five sample names, and so refused `[!m]* *`, which an independent test of the fix found. Now the pattern must also consist of wildcards
and separators alone.

**Left.** A misspelt measurement, or a retention for a misspelt source, looks like one that is yet to come.

**Test.** `RefusesEveryPatternThatNoSeriesCanMatch` in `retention_setting_test.cc`.
