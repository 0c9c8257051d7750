# `weir check` passed an empty file of authorities

**Found by** an independent test of the gateway. With an empty `offices.NAME.authority`, the gateway was called sound, and could reach no office.

**Cause.** The file was only read. The same held for `relay.deliver_authority` and `link.outbox_authority`, and `office.cold_authority` was not looked at.

**Fix.** `weir check` loads each as TLS would. A gateway or a relay with such a file does not start. A plant or an office does, since it has other work.

**Test.** `test_check_finds_an_empty_file_of_authorities`.
