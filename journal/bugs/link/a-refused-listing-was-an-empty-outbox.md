# A listing that was refused counted as an empty outbox

**Found by** an independent test of the link. With an FTP account that may not list its folder, the plant never saw that the diode had stopped. It went on writing, counted the files as taken, and let its window move on.

**Cause.** Some FTP servers answer 450 or 550 for an empty folder, so every refusal was read as "no files". vsftpd also answers a folder that it cannot open with an empty listing and 226.

**Fix.** No code tells these cases apart, so an FTP listing without files is no longer believed by itself. The plant asks for its newest file by name, with `MDTM`. If that is still there, it asks for the oldest ones until it finds one.
An account that may not list thus works as any other. If the server refuses both commands, the listing has failed.

**The same elsewhere.** SFTP took "no such folder" for an empty one, and now fails. A folder always failed. But on any outbox, each file that could be written cleared the failure of the listing before it.
So the plant wrote three files a second, beyond `link.outbox_max`, and raised no alarm that named the cause. It now raises `outbox_unwritable` with the server's words, and stops once the files that it has not seen leave would fill the outbox.

**Not tried.** Failing on every refusal would have stopped the servers that call an empty folder an error, and the accounts that only upload.

**Cost.** One more round trip for each FTP file. An outbox that tells nothing of its files, which the manual never allowed, stops after `link.outbox_max`.

**Tests.** `test_ftp_sees_a_stall_though_its_listings_are_refused`, `test_ftp_names_a_server_that_tells_nothing_of_its_files`, `BadDiode.AnOutboxThatCannotBeListedIsNamedAndNotOverfilled`.
