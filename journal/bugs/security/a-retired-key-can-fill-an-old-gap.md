# A retired key can fill an old gap (open)

**Found by:** A review of the design of span proofs.

**Symptom:** A chain has a gap from before a change of key. Someone with the retired key and a gateway's token fills it with other values.

**Cause:** The true span in a gateway's cache has only the old key's signature too.

**Why it stays:** The office has nothing else to judge by. A boundary's hash has 64 bits and covers the log's entries, not a span's bytes, so the new key's heads vouch for no earlier span. The plant cannot sign those again, since it may have dropped them. Refusing the old key loses the true spans, as [it once did](../link/retiring-a-key-discarded-an-old-plants-backlog.md). That choice is the operator's, and `revoke-key` makes it.

**A second reading** agrees that the office can do no better with what plants send today. A change of the link's format could: each head would carry a strong running hash of the sealed spans, so that the new key vouches for the old key's spans once a gap is whole. That was not built, and would not help a plant of an earlier release.

**Test:** `ChangeOfKey.KnownBugAThiefWithTheOldKeyCanFillAGapFromBeforeItsRetirement` is expected to fail.
