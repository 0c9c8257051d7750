# With `link.remove_after`, files were removed unread, or never

**Found by** an independent test of the link. A diode that polled less often than `link.remove_after` lost half of its files, and a former leader's files stayed for good.
The manual admitted that a new leader removes files unread.

**Cause.** Reads counted only once they had gone on without a pause for `link.remove_after`, which a poller's never do. A follower never looked at its outbox.

**Fix.** Reads may pause for 150 s and still count.
Followers list the outbox every 2 s, remove by the same rule, and so know the diode's reads when they come to lead.

Two more cases were mended later.

- A file aged while its server was down, and was removed the moment that the server came back. Time between a failed listing and the next good one now does not count.
- On the plant's own volume, files went by age until reads had shown, so a diode that was stopped as a node started lost them. There, a file now waits for its read from the first moment.

**What failed on the way.** The second was first undone, since a diode that maps its files under `noatime` left no trace and stopped its chain. The kernel does report that such a file is closed, so that now counts,
unless most files are truly read: a scan also opens files. Each file has a watch of its own too, for a diode that reads through a hard link.
A stalled outbox got one further file, to see whether the diode had passed over the others. A diode that starts later and takes only new files missed that too, so now there is one every 30 s, and ever more seldom.

A later independent test had a diode whose scan opens each new file. With its line down and the node restarted, 443 files were removed unread, since the count of true reads began anew.
Once true reads have lasted, the node now notes that in its staging folder. After a restart it then counts no open, and on a share it waits for reads from the first moment.
Counting no open on any volume that keeps access times was tried too, and undone. A diode that maps its files through a read-only mount leaves none, and its chain stopped for good.

A further test found two diodes with such a scan that were never known to truly read. One mapped its files, which moved their access times, and that was not counted. The other read under half of the files, since it was slow.
An access time now counts as a true read. And a diode is also known by reads that keep coming: on over eight occasions, and one more for each fifty files.
That was at first remembered for good. A second test showed that a person who copied the outbox once, over five seconds, then stopped a diode that maps its files. It now holds only while the reads go on.
A slow diode is remembered once the plant has slowed down for it, and it reads most files. That counted from the node's start, which [lost files too](a-scan-passed-for-a-slow-diodes-reads.md).

**Cost.** A diode that reads a snapshot of such a volume is never seen to read. The plant then stops, with `outbox_stalled`, and loses nothing.

**Beyond a fix.** FTP, and a share without access times, show no read at all. Take a diode that reads every file and one that is stopped. The plant's uploads and listings get the same answers from both. The first needs
its files removed, or the outbox fills and the chain stops for good. The second needs them kept. So a file can only go by age, and the stop is a blind outage, which heals within the budget.
The same holds for a share with access times until the first read. So it does between a diode that maps its files and a stopped one that has only ever scanned. SFTP can state an access time, but libcurl has no way to ask for it.

The only rule that never counts an unread file as carried therefore counts no file there, and repeats all history for ever. Nor would it keep more: the plant's spans stay for their retention whether or not their files were read,
and a stop beyond the budget halts the chain with a resend code, exactly as a cut behind the diode does.

**Tests.** `OutboxGauge.ADiodeThatPollsLessOftenThanFilesAreRemovedReadsThemAllOnceItsReadsShow`, `BadDiode.AFormerLeaderRemovesWhatItLeftForOneThatNeverDeletes`,
`BadDiode.FilesDoNotAgeWhileItsServerIsDown`, `MirroredFolder.*`, `test_no_file_is_removed_before_a_diode_that_never_deletes_has_begun`. `test_no_file_is_removed_unread_from_a_server` is expected to fail.
