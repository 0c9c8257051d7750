# A second fork deleted the rest of a pile

**Found by** an independent test of the link. A pile was being taken in after a dismissal when the copy held an election, and forked the chain again.
The rest of the pile was deleted unread.

**Cause.** A pile waited for one ruling only, since it might be what forks the chain each time.

**Fix.** It waits again if the rival has an epoch that is not yet retired. The next ruling retires that, so the wait cannot go on for ever.

**Test.** `Pile.WaitsAgainIfAnotherCopyForksTheChain`.
