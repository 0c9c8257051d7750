# A dismissed clone gave its name to a series of the real plant

**Found by** an independent check of a record, with a test clone.

**Symptom.** On a chain that had had a `new-lineage`, one file of a clone reached one replica behind a gap. The real plant then registered `breaker` under the same id.
After `dismiss-fork`, its rows showed as `test_clone` on every node, with no alarm.

**Cause.** Past a break, a store learned the names of held spans at once, since a skipped gap may have hidden their registration. It never looked at a known id again.

**Fix.** Such names are only presumed. A span that is applied replaces them: always for the ids that it registers, and for any other that it names differently.

Learning only from applied spans was not chosen. Hours of held files would each have to keep all their names in memory, and a live span whose own seal is lost would wait for ever.

**Second fix.** That left a series which was registered inside a skipped gap, and differently by a clone that parted inside that gap. No applied span registers it, so the plant's live spans went by the clone's name.

A live span now waits for a name that is only presumed, as it does for one that is unknown. A held file still drops the names that are presumed already, and keeps their ids as runs. It bears them out once it is applied,
or once an unbroken run of spans leads to it, since their hashes then show it to be of this history. So ticks whose own seal is lost still take their names from the next file.

**Cost.** After a break, a series from the skipped gap can hold the chain up until its first seal, even if a later file names it. An era after a break keeps its ids twice.

**Tests.** `NamesTest.AHeldSpanOfACloneNamesNoSeriesOfThePlant`, `ACloneFromInsideASkippedGapNamesNoSeriesOfThatGap` and `AFileThatFollowsWithNoGapNamesTheSeriesOfTicksWhoseSealIsLost`.
