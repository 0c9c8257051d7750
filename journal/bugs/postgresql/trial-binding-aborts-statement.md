# Describing a sound statement failed with an aborted transaction

**Found by** an independent test of this release's fixes to SQL.

**Symptom.** Preparing `trend($1::timestamptz, ...)` failed now and then.

**Cause.** Parameters are bound once on trial, and a trial that failed aborted the statement's transaction.

**Fix.** The failure is caught inside the transaction.

**Test.** `ATrialThatFailsLeavesTheStatementToBeDescribed` in `exactness_test.cc`.
