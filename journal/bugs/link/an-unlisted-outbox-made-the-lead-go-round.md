# An outbox that could not be listed made the plant's lead go round

**Found by** an independent test of the link, with an FTP server that refuses `NLST` and `MDTM`.

**Symptom.** Once each node had written `link.outbox_max`, all three handed over about every 35 s, for good.

**Cause.** A former leader counted as able to send as soon as its failure was 30 s old and a test upload worked. But it still could not list, and so had no room.

**Fix.** Such a node goes on trying to list as a follower, and counts as unable to send until it can. So each node takes over once. The last keeps the lead, and `outbox_unwritable` names the server's reply.

**Test.** `Sender.AFormerLeaderThatHasFilledAnUnlistedOutboxIsNoReliefUntilItCanList`.
