# A mark showed rows that had been hidden

**Found by** a test of marks at the store. A mark was taken while a rule hid rows that were still on disk. After a restart, or once the rule was
lifted, it gave more rows, with no refusal.

**Cause.** The guard knows only what this copy has erased, and it had erased nothing.

**Fix.** A mark's erasure number now holds two positions: how far rows of any series were missing, and how far those of some rule were. A copy that still has such rows refuses the reads that reach them.
Only the rules that are on record say which series those are; a site that has had none takes all. The number's hash also covers the rules in force.

**What failed.** The first fix refused a whole mark if it had seen retention at work and this copy had erased nothing. That refused every mark from the time of a rule that matched no series, and it missed
rows that were hidden for over 26 hours. An independent test of the operator's tools also showed that two settings which swapped places gave the same hash, so no guard was set.

**Rejected.** A hash of the mark's setting would name the series exactly, but not at a site that never had that setting.

**Left.** A mark of 0.2.0 has only a hash. If a single length was at work, trying the end of each file finds how far it had come. With several, the hash runs over all their ends, and the former lengths are not known, so there are too many to try.
Such a mark used to be checked only against what is erased, so it gained rows after a restore with a longer retention. It is now also checked against all former rules, and against the rows
that a restore may have brought back: a backup notes how far all rows had expired. A backup of 0.2.0 does not, so after its restore such a mark is refused for all times up to its own.

At the other site that cannot work. To a site that has erased files, the hash of the other's ends looks just like that of its own earlier floor, whose mark it must answer.
`MarksTest.KnownBugOneOfTheLastReleaseCanGainRowsAtTheOtherSite` shows it.

**Cost.** An office's mark is refused at a plant for the times that the office's rules had reached, whatever the series.

**Tests.** `src/query/marks_test.cc`, `test_a_mark_outlives_a_rule_that_matched_nothing`.
