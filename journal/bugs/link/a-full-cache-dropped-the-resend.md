# A full cache dropped the resend that its alarm asked for

**Found by:** An independent test of diodes and old plants. About half of the resend was dropped, and the chain halted again.

**Cause:** The resend came at the diode's rate, into a cache that was still full. Its spans were the oldest, so they went first.

**Fix:** Resent spans do not count against `gateway.cache_max`, may use half of the disk's reserve, and go last. Their range is saved, since an independent test showed that a restart dropped them. Once a backlog has shown the WAN's rate, the office gives that as `--mbit` with the code.

**Cost:** The cache can exceed its bound by the size of a resend. A disk that is really full needs that `--mbit`, and had [two more faults](a-full-disk-dropped-a-paced-resend.md).

**Test:** `ThroughASmallCache.TheResendAfterItHasOverflowedWorksTheFirstTime`.
