# `weir check` aborted on an empty setting, and missed missing files

**Found by** an independent test of the operator's tools.

**Symptom.** An empty `auth.revoked_file` or `office.access_file` ended it with SIGABRT. A missing `link.known_hosts`, `link.ssh_key_file` or
`link.outbox_authority` was called sound.

**Cause.** The empty path threw, and the other three were first opened by the sender.

**Fix.** Each is named as a mistake, with its line.

**Test.** `test_check_names_a_mistake_by_key_and_line`.
