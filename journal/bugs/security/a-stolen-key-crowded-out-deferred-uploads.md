# A stolen key crowded genuine uploads out of `deferred/`

**Found by** reading (office-quorum.md).

**Cause.** A node that is cut off cannot tell which keys are revoked, so it keeps what comes. The room went to whoever came first.

**Fix.** Each file has an owner: its uploader's token, and the key that verified it, or none. When there is no room, the newest files of the owner that has most make way for one that has less.
That holds within a chain at `office.spool_max`, and across chains on a full disk. The keys that a file merely claims are no part of the owner, or a thief could split into many small ones and have the plant's files removed.

**Cost.** At the bound, an upload is sifted before it is dropped. A thief can still take an equal share of the room.

**Beyond a fix.** A thief with the diode's own token and the plant's present key sends what a restored plant would send through that diode. The node sees the same files in both cases, and must keep the second. It already answers each with 503, so a diode that can keep a file does.

**Tests.** `DeferredUploads.AStolenKeyCrowdsOutNoUploadsOfAnotherToken`. `AThiefWithTheDiodesOwnTokenTooMeetsTheBoundAndRaisesAnAlarm` shows the limit, and `KnownBugSuchAThiefCrowdsOutThePlantsUploads` is expected to fail.
