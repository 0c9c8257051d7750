# A trend averaged samples that were marked bad

- **Found by:** A review of the manual's caveats.
- **Showed as:** Two seconds of frames that `weir collect` had marked `valid=false` pulled a mean of 50 down to 40, with a coverage of 1.
- **Cause:** `trend` heeded only a quality that someone had declared.
- **Fix:** With none declared, it heeds `valid`, and the plain words for a bad quality. A number is not judged: 0 is good in OPC UA, and bad in OPC DA.
- **On the way:** Treating these as a declared quality would have refused every PMU's trend once its rows had expired. So the marks are read from the kept rollups too.
- **Cost:** A trend also reads those fields. Where only rollups are left of a quarter hour in which a mark changed, it is refused, and names `good := '*'`.
- **Tests:** `tests/test_bad_samples.py`, `QualityOfKeptRollups.NoTrendCountsSamplesThatWereMarkedBad`.
