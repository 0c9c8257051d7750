# An admitted copy stood for a gap at its positions

- **Found by:** A reading of the code.
- **Showed as:** A gap was given up, and a dismissed copy of the plant was admitted. The gap's own files then came, and were dropped with no alarm.
- **Cause:** A gap counted as filled once any later era had its positions. Every history has the same positions.
- **Fix:** Only an era of the gap's own history fills it. In doubt the span goes to the pool, which drops it once hashes show that the store has it.
- **Test:** `AdmittedLots.ARunOfACopyDoesNotStandForAGapAtItsPositions`.
