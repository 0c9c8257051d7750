# A plant on a built history asked to confirm its retention

**Cause.** `weir history` ran the log without a retention. A store with rows and no record keeps everything, so the plant's 30 days counted as a shortening.

**Fix.** It reads `plant.retention` as a plant does, and puts it in the log before the first row. Nothing expires while it builds.

**Test.** `test_a_plant_that_starts_on_a_built_history_has_no_retention_to_confirm`.
