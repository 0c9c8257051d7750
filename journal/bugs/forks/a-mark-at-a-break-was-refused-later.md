# A mark that was taken at a break was refused later

- **Found by:** An independent check of a record.
- **Showed as:** A mark or cursor from just after an admission, during an outage, was later called one of another history. `weir follow` ended.
- **Cause:** An era's start has no hash. A sealed file that reached back past it then gave that position its true hash.
- **Fix:** That position is always given as the era's start.
- **Test:** `AdmittedRuns.TheStartOfAnEraKeepsItsMarkWhenAFileReachesBackPastIt`.
