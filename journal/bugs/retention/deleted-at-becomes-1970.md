# `deletions.deleted_at` became 1970

**Found by** an independent test of billing.

**Symptom.** Once retention had erased a delete's file, its time was 1970-01-01.

**Cause.** The time came from the boundary in that file.

**Fix.** It comes from the delete's audit event, which never expires. Stored data needs no repair.

**Test.** `tests/test_expired_deletes.py`.
