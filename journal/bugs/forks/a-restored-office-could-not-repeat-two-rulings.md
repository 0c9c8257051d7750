# A restored office could not repeat two rulings

- **Found by:** An independent test of the operator's tools.
- **Showed as:** A plant was restored twice, with a ruling each time. The office was then restored from an older backup, and its gateway sent all three histories. `new-lineage` left the middle one out, and once that was admitted, its corrections lost.
- **Cause:** A ruling could follow only the history that was heard last. The office must ask, since the middle one may have been a test clone.
- **Fix:** Replicas report each rival, the refusal names them, and `--follow` picks one. The running plant is set aside meanwhile, forks the chain again, and takes the second ruling.
- **Test:** `TwoHistoriesInACache.ARestoredOfficeRepeatsTwoRulingsInTheOrderThatItIsGiven`.
