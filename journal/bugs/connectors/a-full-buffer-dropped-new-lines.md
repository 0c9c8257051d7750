# A full buffer dropped new lines and kept old ones

**Found by** an independent test of the clients. The plant was down for twice as long as `--buffer` lasted. The saved frames had about 90 holes, where only the first stretch should have been missing.

**Cause.** Each request that failed went to the end of the queue, so the front no longer held the oldest lines.

**Fix.** It goes back to the front, as for [the error frames](a-retry-let-an-error-frame-replace-the-sound-one.md).

**Test.** `test_a_full_buffer_drops_the_lines_that_have_waited_longest`.
