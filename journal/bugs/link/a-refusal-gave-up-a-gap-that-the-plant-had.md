# A refusal gave up a gap that the plant had

**Found by** an independent test of the operator's tools. A chain was halted at a gap, and its plant was restored from a backup that had all of the gap.
While the plant stood at a position where a held span ends, `new-lineage` quoted no resend. It advised `--accept old-gap`, and that named no `needless-loss`.

**Cause.** A gap counts as shared only if the store does not contradict the rival. That check also compares the rival's head with a held span
that ends there. The two differ whenever the histories parted behind the gap, which is the very case in hand.

**Fix.** A head beyond the last shared seal is not compared with what is held. Lineage and epochs still are. It costs nothing.

**Left.** Only a landmark in a held span proves a gap shared. A plant that was restored to a point inside a later gap may name none, and the refusal then advises giving up the first gap too.
Its rows come with the resend after the ruling, but only under `--accept unseen-parting`. Going by epochs instead would let a copy that kept its memory fill the gap with its own rows.

**Tests.** `HeldData.SoDoesOneThatStandsWhereAHeldSpanEnds`. `HeldData.KnownBugAPlantFromInsideASecondGap*` shows what is left.
