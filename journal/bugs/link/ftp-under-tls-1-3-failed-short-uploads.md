# FTP under TLS 1.3 failed half of the short uploads

**Found by** a benchmark against vsftpd (outbox-pacing.md).

**Cause.** The server sends its session ticket after the handshake. libcurl 7.88 reads from an upload's connection only as it closes it, and a short upload was over before the ticket came.
The ticket then reset the connection, or the next connection had no session to resume.

**Fix.** Under TLS 1.3, the end of an upload waits until the connection has something to read. After two waits of a second in vain, the server is taken to send no tickets.

**Cost.** One round trip for each upload, under TLS 1.3 only.

**Test.** `test_no_upload_fails_under_tls`.
