# `weir check` passed a revocation file inside the data folder

**Found by:** An independent test of the operator's tools.

**Cause:** It checked only that the file's folder can be written. But the file exists to outlast a restore of `node.data`, so there it would have let a revoked token work again.

**Fix:** `weir check` names it as a mistake.

**Test:** `test_check_names_a_mistake_by_key_and_line`.
