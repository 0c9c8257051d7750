# Retention patterns counted bytes

**Found by** a second independent test of the operator's tools.

**Symptom.** `m[äa]tare *=10y` and `* v?rme=10y` did not match names with "ä", whose rows were erased.

**Cause.** `fnmatch` ran in the C locale.

**Fix.** It runs in C.UTF-8. That can also shorten a series' life, so a rule that was confirmed under the old meaning, and whose text may depend
on it, waits to be confirmed again.

**Cost.** Version 2 of the `retention` file, which only marks the new meaning.

**Tests.** `APatternCountsCharactersAndNotBytes` and `ARuleThatWasConfirmedWhilePatternsMatchedBytesWaitsAgain`.
