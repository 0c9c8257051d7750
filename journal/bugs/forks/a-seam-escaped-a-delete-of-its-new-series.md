# A seam's new series escaped the old history's delete

- **Found by:** An independent test of the office.
- **Showed as:** A copy ran beside the plant and began a series. The plant then deleted that measurement. After `new-lineage` the copy's sample showed, and `conflicts` did not list it.
- **Cause:** A delete's pattern was matched only against earlier eras and admitted runs.
- **Fix:** Each seam is judged by the patterns of the deletes that rank after it. That replaces the special case for admitted runs.
- **Test:** `Seam.ASeriesThatItBeganLosesToTheOldHistorysDelete`.
