# Two histories were taken for three

**Found by** the simulator, in about one of 400 plain worlds and one of 25 with a full office at a fork. `new-lineage` demanded `--accept third-history` of a plant that had been restored once.
Or a ruling was dropped half done for that risk, and the next one then demanded `unseen-parting` too.

| Cause | Fix |
|---|---|
| The new plant's spans came without their head, beyond the old history's end | A span that was sent in an epoch which only the new history had is that history's |
| The ruling gave up a gap in which the new plant had been elected. Its earlier heads then seemed to fit the store, and its later ones did not | A head has parted if the stored history's own head lacks one of its elections |
| A held span had lost its head, and no election that both histories share came after it | A later boundary that both have shows as well that it is of both |
| A run without a head counted as disputed, though both histories had a later election in common | It is in no dispute |
| A rebuilt plant's ticks went on from one of its boundaries that lay before the old history's end | Every boundary of another lineage is the new history's alone |

**Test.** Four in `headless_spans_test.cc`, and `HeadsOfAResumedPlant.ARunFromBeforeAnElectionThatBothHadIsInNoDispute`.
