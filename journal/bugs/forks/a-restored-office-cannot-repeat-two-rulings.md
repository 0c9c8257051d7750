# A restored office cannot repeat two rulings

- **Found by:** An independent test of the operator's tools.
- **Showed as:** A plant was restored twice, with a ruling each time. The office was then restored from an older backup, and its gateway sent all three histories. `new-lineage` demanded `--accept third-history`, and left the middle one out.
- **Why the office must ask:** The rulings are in neither the backup nor the gateway. Had the middle history been a test clone that the operator dismissed, the restored office would get the same files. Following it unasked would let a clone overrule the real plant.
- **What is left:** The middle history stays in the pool, and `admit` shows it. Its corrections of the oldest history then lose, and `conflicts` lists them. To give the earlier answers exactly, `new-lineage` would need a way to name the history to follow. That has not been written.
- **Test:** `TwoHistoriesInACache.KnownBugARestoredOfficeCannotRepeatTwoRulings`, which is expected to fail.
