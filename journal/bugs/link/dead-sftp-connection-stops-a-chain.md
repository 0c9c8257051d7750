# A dead FTP or SFTP connection stopped a chain for two minutes

**Found by** a test of outboxes (outbox-pacing.md).

**Cause.** The only limit on a transfer was 120 s in all.

**Fix.** A transfer in which no byte has moved for 10 s is given up, and the file goes again on a new connection.

**Not fixed.** An FTP server that speaks only TLS 1.3 still fails about half of the short uploads, through a fault of libcurl 7.88. They are repeated, which costs lag and no data.

**Cost.** None.

**Test.** `test_a_dead_sftp_connection_is_given_up_in_seconds`.
