# What a ruling left out could never show

**Found by** a review of the manual's promises, and then staged with real nodes. Files of a plant's old history came after `new-lineage`. The office kept their samples, but no query showed them, and they expired in the end.
So it was for a third history, and for unsealed ticks behind a gap that used a series which was new in that gap.

**Cause.** A break fixes where the old history ends, and all later positions count on from there. Nothing could be added to it without changing what marks and followers had been given.

**Fix.** `weir source admit` appends each left-out run as an era of its own, and then goes on with the followed history in another. A run is wholly a seam.
So its rows get new positions, which keeps marks and the feed right, and they rank at the parting, so that they undo no later correction or delete. A series whose name never crossed gets a made-up one.

| Rejected | Why |
|---|---|
| Moving the old era's end | Positions would shift, or rows would appear under marks that were given without them |
| Admitting late files without a command | The office cannot tell them from those of a copy that was left running, and an admission cannot be undone |
| Made-up names in the era that follows a gap | If the plant came back, its later samples would keep those names |

**Cost.** Reads wait for a moment, as at any ruling. Rows since the parting are kept for one retention from the admission. Two new fields of a break, at format level 5.

**Tests.** `src/office/lineage/admission_test.cc`, and `tests/test_admission.py`.
