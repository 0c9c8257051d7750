# An SFTP outbox refused logins that `sftp` makes

**Found by** an independent test of the link. In each case the plant raised `outbox_unwritable`, and sent nothing.

| The case | Cause | Fix |
|---|---|---|
| The server takes passwords only by keyboard-interactive | libcurl was allowed only the method `password` | It is allowed both |
| `known_hosts` has CRLF | libssh2 takes the CR for part of the key, and stops at a line that holds only one | The copy that libcurl gets is now written anew, from the names, kind and key of each line |
| It has tabs, and an RSA key first | RSA keys were [moved last](an-outbox-on-a-server-stalled-for-good.md) only if a space followed their kind | the same |

Reading the two libraries showed more of the kind, which the copy mends too: a byte order mark, UTF-16, and a line of other text. libcurl also takes any hashed name for the server's, and then asks for that host's kind of key.
And libssh2 does not know `@revoked`.

**Not fixed: an RSA login key.** All three builds of libcurl in Debian 12 use libssh2 1.10, which signs only by SHA-1. Its libssh 0.10 could log in, but only in an outbox written anew without libcurl,
and it waits for the answer to each write. The alarm says which kinds of key work.

**Cost.** None.

**Tests.** `test_sftp_gives_its_password_to_a_server_that_prompts_for_it`, `test_sftp_takes_files_that_windows_has_saved`, `KnownHosts.*`. `test_sftp_logs_in_with_an_rsa_key` is expected to fail.
