# Half a second of 413 throttled the link for ten minutes

**Found by:** An independent test of the link's fixes.

**Cause:** Files were halved for ten minutes after any refusal, which can be less than the live data.

**Fix:** The first refusal holds for 3 s. Each that comes back holds eight times as long, up to ten minutes.

**Cost:** A server with a real limit turns down three more files.

**Test:** `BadDiode.OneThatTurnsDownFilesForAMomentSlowsNothingForLong`.
