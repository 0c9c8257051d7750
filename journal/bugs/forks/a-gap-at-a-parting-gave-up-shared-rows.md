# A gap at a parting gave up rows that the plant had

**Found by** an independent test of the operator's tools. An office was restored without the file in which an old history and its restored plant had parted.
It raised `gap_lost` for rows from before the parting, and the runbook's ruling dropped them, though the plant still had them.

**Cause.** The plant's seal there goes on with the new history, so it could not stand in the old lineage. The office left out that whole seal, and its test allowed for that.

**Fix.** The seal is cut at the last shared boundary, and its start fills the gap (`store/lineage/cut_span.h`). The names of series that were registered later are left out,
since the old lineage has given those ids to others. `gap_lost` now begins at the parting.

On real processes a second cause showed. A first era that had lost all its files knew no lineage, so the plant seemed to share nothing with it. The breaks now decide that.

**Cost.** That one seal is decoded in memory.

**Test.** `EarlierGapTest.ThePartThatThePlantSharesIsResentAndOnlyTheRestIsGivenUp`, which now demands every row up to the parting, and
`test_a_restored_office_gives_up_nothing_from_before_a_parting`.
