# An admission brought back a value whose correction had expired

- **Found by:** Two independent tests, of the office and of a record.
- **Showed as:** A rule for single series had expired a correction. `weir source admit` then showed the older value, with no conflict.
- **Cause:** A series left a seam once it had expired at the end of the earlier eras. An admitted run may have ended long before that.
- **Fix:** For an admitted run, the chain's file that was open at the run's end counts.
- **What failed:** The first fix took the chain's last file for the run's, and its test missed that because the plant wrote nothing after the admission.
- **Test:** `test_a_value_stays_away_though_its_correction_has_expired`.
