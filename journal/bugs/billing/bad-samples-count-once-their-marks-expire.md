# Bad samples count once their marks have expired

**Found by** an independent test of an earlier fix. With `valid` kept for less long than the values, a mean went from 50 to 40 with no notice.

**Cause.** `read_marks` takes an expired mark for none.

**Fix.** The trend asks what has expired of each mark. A sample is in doubt if it lies before the first mark that is left. So is one after a back-filled mark, unless it has a mark of its own time.
A bucket in which such a sample counts has no means and no extremes, and its `reason` names the field and the way to count all samples.

**On the way.** An independent test showed a back-filled "good" that outlived a later "bad", under one retention for all. Bills had that hole too, and did not ask whether `valid` had expired.

**What was rejected.** Leaving those samples out would empty the trend without a word. Refusing the query would let one sensor stop a report of thousands.

`read_samples` and `values_at` were [mended later](../retention/a-late-mark-vouched-for-raw-samples.md).

**Cost.** A key whose only "good" has expired has no trend until its next mark. A renamed sensor of another source costs one more request for each of its marks.

**Tests.** `test_a_late_mark_vouches_for_no_later_sample`, `test_bad_samples_stay_out_once_their_marks_have_expired`, `test_marks_that_expire_with_their_samples_withhold_nothing`, `test_a_trend_counts_no_sample_whose_bad_quality_has_expired`.
