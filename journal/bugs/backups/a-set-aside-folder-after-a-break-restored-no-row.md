# A folder of `earlier/` that began at a break restored no row

**Found by:** An independent test of the operator's tools.

**Symptom:** A chain has a lineage break and a retention rule, and one backup is late. The folder that takes the new history's older rows verifies as sound, and shows no row once restored.

**Cause:** That folder has a ledger at the very start of the new history. Recovery took the ledger's names for known, and so asked for none from before the break. The era then ignored the ledger, since it raised no floor. Its series had no names, and matched no query.

**Fix:** The era learns the names of such a ledger. So folders that were written before the fix restore too.

**Test:** `AsideTest.AFolderThatBeginsAtABreakKnowsTheSeriesFromBeforeIt`.
