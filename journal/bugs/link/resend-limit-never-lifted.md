# A resend's limit never lifted

**Found by:** An independent test of the link's fixes. Once live data outgrew `weir resend --mbit`, the chain fell behind for good.

**Cause:** The limit built a backlog, and a resend stood still during a backlog. So it never ended, and neither did its limit.

**Fix:** A resend goes before a backlog, as the office needs it first. That alone took minutes, so a limit that live data has stayed above for 30 s is also raised, to four times the live data.

**Cost:** A back-fill of over 30 s raises the operator's limit.

**Test:** `LimitedResend.EndsThoughTheLiveDataOutgrowsItsLimit`.
