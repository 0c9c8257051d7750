# After a restore with a damaged first file, a shorter retention erased at once

**Found by** an independent test of the operator's tools.

**Symptom.** All 115 old rows were erased under a mistyped retention, with no confirmation and no audit event.

**Cause.** All other files waited behind the gap, so the catalog was empty, and the chain passed for a new one.

**Fix.** A span that is held counts as rows.

**Test.** `RowsThatWaitBehindAGapAreRowsToo` in `retention_control_test.cc`.
