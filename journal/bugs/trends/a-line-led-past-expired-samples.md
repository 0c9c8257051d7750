# A trend's last line led past expired samples

- **Found by:** An independent test of retention.
- **Showed as:** An hour had been filled in late, and outlived the samples after it. With a quality, its `mean_linear` went from 55 to 9.
- **Cause:** The check for rows of which only rollups are left ended with the period, but the last line leads to the next sample.
- **Fix:** The check goes up to that sample, for the quality too.
- **Test:** `QualityOfKeptRollups.ATrendNeedsTheSampleAfterItsPeriod`.
