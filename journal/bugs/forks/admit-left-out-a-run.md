# `admit` left out a run

- **Found by:** `AdmittedLots.AnEarlierOneIsKeptThoughALaterOneIsShown`, which failed on half of eight other seeds.
- **Showed as:** `admit` took three of four runs. `spans_left_out` stayed, and a second command took the fourth. Nothing was lost.
- **Cause:** A file in the pool counted as covered by the store until the span at its positions had been looked at. The followed history was just passing those positions, so each of its seals and merges hid the file for up to a second.
- **Fix:** A file that was left out stays so until it is removed. The plan itself tells whether the store has it.
- **What was rejected:** Planning with every file that may be covered. A tick inside a held span of the followed history would then be listed as a run for a moment.
- **Test:** `AdmittedLots.TheListStandsWhileTheFollowedHistoryPassesItsPositions`.
