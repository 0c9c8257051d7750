# `weir check` passed a note of revocations that the node could not read

**Found by:** An independent test of the operator's tools. Root had put `access` back. The check called the node sound, and it did not start.

**Cause:** The check looked only at whether the folder could be written.

**Fix:** It also tries the file, as the node's user.

**Test:** The case of `auth.revoked_file` that "cannot read" in `test_check_names_a_mistake_by_key_and_line`.
