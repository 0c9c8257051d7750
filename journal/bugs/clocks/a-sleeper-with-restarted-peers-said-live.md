# A suspended replica with restarted peers called a dead link live

**Found by** an independent check of clients' records. **Not fixed.**

**Symptom.** The diode stopped, two replicas were restarted in turn, and the third was suspended. After it woke, every node said `live` with a lag of 4 s, marked as a lower bound, while a write of 30 s ago was missing.
That lasts until the sleeper has counted 10 s of its own.

**Cause**, from reading the code. A woken replica [learns the time from its peers' reckoning of the plant's clock](a-woken-replica-called-a-dead-link-live.md). A peer that has heard no file since its restart has none to offer.

**Why it is open.** No fix was tried. The peers would have to tell for how long they have listened in vain, and both reads and the status would have to go by that.

**Test.** `KnownBug.AReplicaThatSleptBesideRestartedPeersCallsADeadLinkLive`.
