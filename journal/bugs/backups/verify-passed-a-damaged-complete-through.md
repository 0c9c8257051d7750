# `weir verify-backup` passed a damaged `complete-through`

**Found by** an independent test of the operator's tools.

**Symptom.** The backup was called sound. Restored while its plant was silent, it gave an earlier `complete_through`, and NULL from `values_at`.

**Cause.** The file is the office's, so the store's check only read it.

**Fix.** Verifying and restoring check its checksum. It must be there if the chain is in `contents`.

A missing `contents` still passes. Earlier releases wrote none, and a restore does not need it.

**Test.** `OfficeBackupTest.ADamagedOrMissingCompleteThroughIsAFaultThatTheNextRunMends`.
