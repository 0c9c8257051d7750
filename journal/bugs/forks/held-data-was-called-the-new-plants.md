# Held data was called the new plant's

**Found by** a rerun of an independent test, in which [all three disks were replaced](../office/replaced-replicas-dropped-their-copies.md) and the plant was restored to a point inside a gap. In some runs a second gap remained after `--accept old-gap`.
The refusal called what lay behind it "most likely the new plant's own", and its advice deleted the only copy. A restored office did the same. With a second gap made on purpose, both lost the data.

**Cause.** A replica with no memory recalls the old history from its held spans, but only as far as their next gap, since the epochs in that gap are unknown. The ruling took that head for the furthest that had ever been heard.
Once the chain stood there, the rest seemed [never to have been the old history's](old-gap-showed-the-rivals-own-spans.md).

**Fix.** Once the chain is at or past the head that is remembered, the refusal no longer guesses. It says that the office cannot tell, gives the time at which the data begins, and names both ways on.

**Failed.** The first form counted all that such a replica held on opening as the old history's. An independent test restored a backup that also had the new plant's spans, followed the advice to show them, and a counter went back.

**Weighed.** Taking the recalled head past later gaps would make a rival of the real plant if it had an election in one. The new plant's hashes prove too little, since its landmarks miss most short runs.

**Cost.** The operator must know when the old plant stopped, and may have to accept `mixed-histories` for data that is the old history's.

**Tests.** `ForgottenHistoryWithTwoGaps`, `ForgottenHistory.TheNewPlantsSpansAreNotShown*`, and `RivalsSpans.NoRefusalAdvisesToShowThemOnTopOfTheOldHistory` for the time.
