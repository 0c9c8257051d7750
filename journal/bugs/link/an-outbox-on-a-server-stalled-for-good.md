# An outbox on an FTP or SFTP server stalled for good

**Found by** an independent test of the operator's tools, in three ways. In each, another client could upload, and the plant never did.

| Symptom | Cause | Fix |
|---|---|---|
| The FTP folder was made anew, or its volume was mounted late | libcurl enters the folder once for each connection, and the checks every 2 s kept that connection from idling out. The session stayed in the old folder | An FTP connection is used for 30 s. So is an SFTP connection after a failed upload, since a server may have shut it into a root that is gone |
| A server that lets no file be overwritten had a broken upload | The test upload went to the name of that leftover, and only then removed it | After a start or a failure, the leftover is removed first |
| `known_hosts` began with the server's RSA key, as `ssh-keyscan` lists it | libcurl asks for the first kind of key that it finds. libssh2 1.10 knows RSA only with SHA-1, which OpenSSH refuses | libcurl gets a copy of the file with the RSA keys last |

Connecting again only after a failure would not have been enough. Uploads into a folder that has been mounted over succeed, and with `link.remove_after` nothing ever stalls.

An RSA login key cannot work with that library and such a server. The alarm now says which kinds of key do.

**Cost.** Each node logs in to an FTP server twice a minute.

**Tests.** `test_ftp_follows_a_folder_that_is_replaced`, `test_ftp_removes_a_broken_upload_that_it_cannot_overwrite`, `test_sftp_carries_files_only_to_the_known_host`.
`test_sftp_logs_in_with_an_rsa_key` is expected to fail until libssh2 1.11.
