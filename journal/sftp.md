# SFTP by libssh, with our own requests

Debian 12's libcurl speaks SFTP by libssh2 1.10. That has no GCM, ChaCha20 or encrypt-then-MAC, and signs with RSA only by SHA-1. So a hardened OpenSSH, or any RSA key, got no files.

| Option | Verdict |
|---|---|
| A later libssh2 | Not in Debian 12, and libcurl would have to be rebuilt too |
| libssh 0.10 with its SFTP calls | Its header has no asynchronous write. One round trip for each 32 kB is 260 Mbit/s at 1 ms, by calculation |
| OpenSSH's `ssh` as a child | It needs the same requests of ours, takes a password only through a helper, and is not in Weir's package |
| libssh for the connection, and nine requests of our own | Chosen. 64 writes are under way at once |

All of libssh's calls are made without blocking, under one limit on standing still. By default it leaves out SHA-1 and CBC, which libssh2 offered, so they are listed last for old firmware.
