# The feed skipped expired writes beside a delete

**Found by** an independent test of retention. Ten readings were deleted, loaded again, and then expired by a rule. A follower that resumed got the delete, none of the writes, and no refusal.

**Cause.** A thinned file shows a lost series by a name that has no rows. A deletion names its series too, so such a name was taken to have lost nothing.

**Fix.** It counts as lost if a rule for that series has reached the file, or if the file's rules are unknown. The guard of marks had the same gap under unknown rules.

**Cost.** A cursor from before a delete that is itself older than the series' retention is refused, even if that series had no writes since.

**Test.** `ChangesTest.ErasedWritesBesideADeleteAreRefusedButADeleteOfAKeptSeriesIsNot`.
