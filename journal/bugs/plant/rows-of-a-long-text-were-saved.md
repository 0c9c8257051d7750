# Rows of a long text with bare quotes were saved

**Found by** a review of [the fix for two stray quotes](two-stray-quotes-cost-a-batch.md). A text had 17 rows on end that read as lines, and they were saved as samples.

**Cause.** The search for the text's end gave up there, whatever came after.

**Fix.** It goes on to the row with the missing quote. The lines count as a batch only if that row has an `=`, and so may have been meant as a line.

**On the way.** At first it needed a string of its own. An independent test showed that an inch mark in a faulty line's tag then cost the batch.

**What cannot be fixed.** If it has, the same bytes are a text whose last row has bare quotes, and a batch between two faulty lines. The first must not be saved, and the second must be.
No reader can do both. A collector does not send a refused batch again, so refusing would lose true samples. Saving stores only what the client sent as whole lines, and the answer is 400 either way.

A second review looked for a fix, and agrees. These bytes are one line whose text has three rows, or a sound line between two that each lack a quote:

    log text="begin
    feeder state="open"
    end note=done"

Both choices have been in the code. [Refusing all](two-stray-quotes-cost-a-batch.md) lost a batch of a thousand sound lines, and saving all stored the rows of texts. The border of 17 rows only picks the likelier reading.
To refuse the whole request, or to keep the rows under another name, loses those sound lines from their series just the same.

**Tests.** `tests/test_stray_quotes.py`.
