# A fork made the office delete a landing folder's backlog

**Found by** an independent check of the clients' record. A clone had been on the diode for 5 s, and all 625 files of a pile were removed unread.

**Cause.** A forked chain wants no packet, so each file counted as taken. `deferred/` and the queue went the same way.

**Fix.** A file of a pile stays until the ruling, and so does what was queued before the fork.

**What failed on the way.** The simulator then found forks that no ruling ended, in three of 13,000 seeds. A test then showed one way to that. A copy that was resumed with its memory has the chain's own epoch, so its files are not set aside,
and the pile forked the chain again after each dismissal. A pile now waits for one ruling. If the chain forks again while it is taken in, the rest goes as before.

**Cost.** A pile's heads are read again and again until the ruling.

**Tests.** `Pile.InALandingFolderWaitsForTheRulingOnAFork`, `Pile.ThatForksItsChainAgainDoesSoOnlyOnce`.
