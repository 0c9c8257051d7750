# `trend` gave NaN for the mean of huge values

- **Found by:** A review of SQL's caveats.
- **Showed as:** Values over about 1e290 gave a mean of NaN or Infinity.
- **Cause:** A value times a length in nanoseconds overflowed a double.
- **Fix:** Areas and slopes are long doubles.
- **Cost:** Slower arithmetic for each sample, not measured.
- **Test:** `Trend.TheMeansOfHugeValuesAreFinite`.
