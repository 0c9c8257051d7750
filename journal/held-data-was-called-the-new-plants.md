# Held data was called the new plant's

**Found by** a rerun of an independent test, in which [all three disks were replaced](replaced-replicas-dropped-their-copies.md) and the plant was restored to a point inside a gap. In some runs a second gap remained after `--accept old-gap`.
The refusal called what lay behind it "most likely the new plant's own", and its advice deleted the only copy. A restored office did the same. With a second gap made on purpose, both lost the data.

**Cause.** A replica with no memory recalls the old history from its held spans, but only as far as their next gap, since the epochs in that gap are unknown. The ruling took that head for the furthest that had ever been heard.
Once the chain stood there, the rest seemed [never to have been the old history's](old-gap-showed-the-rivals-own-spans.md).

**Fix.** A replica that opened with no memory reports how far it held spans then, and all of those count as the old history's.
Where doubt remains, the refusal no longer guesses. It says that the office cannot tell, gives the time at which the data begins, and names both ways on.

**Weighed.** Taking the recalled head past later gaps would make a rival of the real plant if it had an election in one. The new plant's hashes prove too little, since its landmarks miss most short runs.

**Cost.** One more field in a replica's report. It is not stored, so replicas that all restart between two rulings leave the choice to the operator.

**Tests.** `ForgottenHistoryWithTwoGaps`, and `RivalsSpans.NoRefusalAdvisesToShowThemOnTopOfTheOldHistory` for the time.
