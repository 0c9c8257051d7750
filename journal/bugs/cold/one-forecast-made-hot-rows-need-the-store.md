# One forecast made hot rows need the cold store

**Found by:** An independent test of cold storage.

**Symptom:** A cold file had one sample that was stamped a year ahead. While the store was down, a query of another series' last seconds got 503.

**Cause:** A stub had only the times of its whole file.

**Fix:** It also lists the series with rows far ahead of their writing, and a read of later times passes over the file for all others.

**Cost:** A stub grows by a few bytes for each such series. One from 0.4.0, or with over 4,096 such series, has no list, and its file is needed as before.

**Test:** `ColdFiles.AForecastMakesOnlyItsOwnSeriesNeedTheStore`.
