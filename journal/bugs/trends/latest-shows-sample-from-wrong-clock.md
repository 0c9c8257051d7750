# `latest` showed a sample from a wrong clock

**Found by** independent tests of SQL and of billing.

**Symptom.** A sample stamped 29 hours ahead became the newest once its series had another that was ten minutes ahead.

**Cause.** The second search, which leaves out the future, did not apply the rule of 26 hours.

**Fix.** Both searches apply it.

**Test.** `AWrongClockLosesNothingAndDoesNotDriveTheNewestValue` in `snapshot_test.cc`.
