# With `link.remove_after`, files were removed unread, or never

**Found by** an independent test of the link. A diode that polled less often than `link.remove_after` lost half of its files, and a former leader's files stayed for good.
The manual admitted that a new leader removes files unread.

**Cause.** Reads counted only once they had gone on without a pause for `link.remove_after`, which a poller's never do. A follower never looked at its outbox.

**Fix.** Reads may pause for 150 s and still count.
Followers list the outbox every 2 s, remove by the same rule, and so know the diode's reads when they come to lead.

**Beyond a fix.** FTP and SFTP, and a share without access times, show no read at all. There a file can only go by age. Its loss heals as any other, and now raises `loss_over_budget`.

**Undone.** At first a file on a local volume waited for its read from the first moment. A second independent test then stopped a chain for good, with a diode whose reads leave no trace (a mapped file under `noatime`). So until reads have shown, files go by age, and a seldom poller may miss its first ones, which the repeats heal.

**Tests.** `OutboxGauge.ADiodeThatPollsLessOftenThanFilesAreRemovedReadsThemAllOnceItsReadsShow`, `BadDiode.AFormerLeaderRemovesWhatItLeftForOneThatNeverDeletes`.
