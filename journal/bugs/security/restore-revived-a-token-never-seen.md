# A restore revived a token that a node had not seen go

**Found by:** An independent test of upgrades. A token that was revoked under 0.1.0 worked again after an upgrade and a restore. So did one on a node that had caught up from a checkpoint.

**Cause:** A node noted a secret's hash only when it saw the token go. The register of a revocation has only the name.

**Fix:** Each revocation now puts the hash in a register too. For those of earlier releases, a node notes the name and position, and bars a secret of that name from before that position.
After a restore, a new token of the name may get such a position too. So each new token's hash is put in a register first, which exempts it.

**Cost:** Two more entries for each change of a token, and a register for each revoked secret.

**Test:** `test_a_restore_revives_no_token_whose_secret_a_node_never_saw_go`.
