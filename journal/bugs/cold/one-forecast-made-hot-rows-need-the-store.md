# One forecast made hot rows need the cold store

**Found by:** An independent test of cold storage.

**Symptom:** A cold file had one sample that was stamped a year ahead. While the store was down, a query of another series' last seconds got 503.

**Cause:** A stub had only the times of its whole file.

**Fix:** It also lists the series with rows far ahead of their writing, and a read of later times passes over the file for all others.

**On the way:** At first a stub of 0.4.0 had no list, nor had one with over 4,096 such series. Now the scrub adds the list once the upgrade is finished, and a long one is kept as compressed bits.

**Cost:** A stub grows by a few bytes for each such series, or by up to a bit for each series of the chain. An old stub waits for up to one `office.scrub_period`.

**Test:** `ColdForecast.*`.
