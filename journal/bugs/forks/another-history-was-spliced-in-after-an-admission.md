# Another history was spliced into the chain after an admission

- **Found by:** An independent check of a record.
- **Showed as:** A restored plant was dismissed and admitted while no plant sent, and was then switched on. The chain went `live` with no fork and no alarm. Of 500 saved samples, most showed under another series' name, and the rest not at all.
- **Cause:** After an admission the followed history goes on in a new era. While that was empty, it knew neither the hash at its start nor any election, so any plant's spans fitted.
- **Fix:** That era checks its first span against the hash at which the followed history had stopped, and each plant's elections against those of the era that it resumes.
- **What failed:** The check also ran at a start, which knows no boundaries inside a file. So a restart dropped the sound file that reached back past the admission, as an independent test of the fix showed. `AdmittedRuns.TheStartOfAnEraKeepsItsMarkWhenAFileReachesBackPastIt` now restarts the store.
- **Test:** `AdmittedWhileNoPlantSends.TheAdmittedPlantForksTheChainWhenItReturns`.
