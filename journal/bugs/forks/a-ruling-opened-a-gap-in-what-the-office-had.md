# A ruling opened a gap in what the office had

**Found by** an independent test of the core. A restored plant saved some samples and was lost seconds later. After `new-lineage` the chain halted at a gap in the shared history, and an admission showed those samples only as `unnamed:`.

**Cause.** A new history began at the last seal that both share, so the plant had to send the shared ticks after that again. It does so only with its first seal.

**Fix.** If the pool has the new history from the parting on, but not from that seal on, the new era begins where the pool's spans do.

**Test.** `ShortLivedPlant.NeedNotSendAgainWhatTheOfficeHasOfThatSeal`.
