# A dismissed clone gave its name to a series of the real plant

**Found by** an independent check of a record, with a test clone.

**Symptom.** On a chain that had had a `new-lineage`, one file of a clone reached one replica behind a gap. The real plant then registered `breaker` under the same id.
After `dismiss-fork`, its rows showed as `test_clone` on every node, with no alarm.

**Cause.** Past a break, a store learned the names of held spans at once, since a skipped gap may have hidden their registration. It never looked at a known id again.

**Fix.** Such names are only presumed. A span that is applied replaces them: always for the ids that it registers, and for any other that it names differently.

Learning only from applied spans was not chosen. Hours of held files would each have to keep all their names in memory, and a live span whose own seal is lost would wait for ever.

**Limit.** A series that was registered inside a skipped gap, and differently by a clone that parted inside that gap, has the clone's name on a replica that held the clone's file, until it applies a file of the plant's that names it.

**Test.** `NamesTest.AHeldSpanOfACloneNamesNoSeriesOfThePlant`.
