# An expired quality hid the samples of another name

**Found by** letting `Quality` expire under a sensor's former name, while its present name had no such field. `readings` and `trend` then had no value for the present name, for ever. Release 0.4.1's `trend` did the same.

**Cause.** An expired mark was taken to hold until the next one that is left, and there was none. But a sample goes by the quality under its own name.

**Fix.** Lost marks are stretches of time, cut to the turns of the names that have the field (`note_lost_marks`). That also spares a former name when the present one's quality expires.

**Test.** `test_an_expired_quality_hides_no_sample_of_a_name_without_one`.
