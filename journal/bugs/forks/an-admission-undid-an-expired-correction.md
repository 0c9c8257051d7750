# An admission brought back a value whose correction had expired

- **Found by:** Two independent tests, of the office and of a record.
- **Showed as:** A rule for single series had expired a correction. `weir source admit` then showed the older value, with no conflict.
- **Cause:** A series left a seam once it had expired at the end of the earlier eras. An admitted run may have ended long before that.
- **Fix:** A seam's row is not read if it was written by the time up to which a rule has expired its series. A clock that is behind the parting dates no row.
- **What failed:** The first fix went by the end of an admitted run. A check of a record then showed the same after a plain `new-lineage` to a copy that had been off.
- **Test:** `test_a_value_stays_away_though_its_correction_has_expired` and `Seam.BringsBackNoValueWhoseCorrectionHasExpired`.
