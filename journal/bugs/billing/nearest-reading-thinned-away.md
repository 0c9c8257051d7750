# A fast meter's nearest reading was thinned away

- **Found by:** An independent test of billing.
- **Showed as:** After stray zeros across midnight, a bill ran to 00:00:59 and not to 00:00:02. A high glitch did the
  same to the readings before it.
- **Cause:** Readings are thinned before glitches are known, so the glitch was kept as the reading beside the edge.
- **Fix:** Within the tolerance of an edge, both sides of any step that exceeds a whole minute's rise stay. Keeping all
  readings there would have refused a year of quarter hours at 1 Hz.
- **Cost:** A few more readings in memory.
- **Test:** `Energy.AFastMetersNearestReadingClosesBesideAGlitch`.
