# A fork made the office delete a landing folder's backlog

**Found by** an independent check of the clients' record. A clone had been on the diode for 5 s, and all 625 files of a pile were removed unread.

**Cause.** A forked chain wants no packet, so each file counted as taken. `deferred/` and the queue went the same way.

**Fix.** A file of a pile stays until the ruling, and so does what was queued before the fork.

**Cost.** A pile's heads are read again and again until the ruling.

**Test.** `Pile.InALandingFolderWaitsForTheRulingOnAFork`.
