# A restore from before a node's replacement answered no query

**Found by** an independent test of the operator's tools.

**Symptom.** `weir restore` refused the new node, and gave no way on. The others waited for the node that it had replaced.

**Cause.** They must wait: that node may have outlived the restore with newer data, and only the operator knows that it has not. But neither the refusal nor the manual said how to tell them.

**Fix.** Both now give the steps.

**What failed on the way.** Restoring the new machine under the old node's name. `weir init --update` rightly lets no host change its name.

**Test.** `test_a_backup_from_before_a_replacement_is_restored`.
