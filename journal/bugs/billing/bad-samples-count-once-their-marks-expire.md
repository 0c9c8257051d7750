# Bad samples count once their marks have expired

**Found by** an independent test of an earlier fix. With `valid` kept for less long than the values, a mean went from 50 to 40 with no notice.

**Cause.** `read_marks` takes an expired mark for none.

**Open.** No fix has been tried. A scan could refuse where a rule has expired the marks, or retention could keep them as long as any field of their key.

**Test.** `test_bad_samples_stay_out_once_their_marks_have_expired`.
