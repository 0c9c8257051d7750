# `weir check` aborted without `node.data`

**Found by** an independent test of the operator's tools.

**Cause.** To see whether the file of revocations lies in the data folder, it made an empty path absolute, which throws.

**Fix.** That check is skipped then, and the missing setting is named. A folder in that file's place, which stopped the node, is now a mistake too. `weir backup ""` aborted in the same way, and is refused.

**Test.** Two cases of `test_check_names_a_mistake_by_key_and_line`, and `test_a_backup_to_an_empty_name_is_refused`.
