# A delete that was sent again hid later rows

**Found by** an independent test of a fix to deletes. **Fixed** by [the seam](../../two-histories-are-ordered-by-one-rule.md). The rest tells how it stood before.

**Symptom.** A delete fell in a gap that the office gave up. The plant then wrote the same samples anew, and was later restored to a point after the delete. After `new-lineage --accept unseen-parting`, the office hid those rows.
A mark from before the ruling still shows them.

**Cause.** `rank_of` in `deletion_index.cc` puts the delete where the new history has it, which is after all of the old one.

**Why it is open.** Ranking it at the end of the gap would uncover the new history's own earlier rows, which it must hide. A deletion has one position, and this needs two. That was not built.

**Test.** `ForgottenSeriesTest.KnownBugSuchADeleteHidesLaterRowsOfASeriesThatItLists`, expected to fail.
