# The rival's spans stayed in a gap

**Found by** a developer's sweep of 480 simulated stories, in which an office with two or three gaps and its plant were both restored. In 85 the old history came to include spans of the new plant. None lost the last run of held data.

**Cause.** Until a span conflicts, a restored office takes the plant for the chain's own, and stores what that saves in a gap. Once it knows better, it drops only the spans beyond the end of what it held on opening.
`--accept old-gap` shows the others. The last ruling then replays the new plant from the parting, so a value that it has corrected can [go back for a while](old-gap-showed-the-rivals-own-spans.md).

**Not fixed.** Spans that continue the applied history have been shown by then, and nothing told them from the real plant's. The held ones could be dropped, but a span does not say whose it is:
a part of the gap that the real plant had resent would go too, and may be the only copy.

**Test.** `ForgottenHistoryFromInsideTheGap.KnownBugWhatThePlantSavedInTheGapPassesForTheOldHistorys`.
