# A resend at a rate that the plant accepted sent nothing, and a back-fill broke the rate

**Found by** an independent test of the link. At the least `--mbit` that the plant named, no byte of the range left. With `--mbit 10`, a back-fill left at 32 Mbit/s.
Reading showed that a failover forgot the rate.

**Cause.** Echoes and the hiccup carousel spent the limit before the resend had its turn. Live spans ignored the link's credit, and heads were not counted. The limit was in the leader's memory.

**Fix.** A resend's share is set aside before the repeats are planned. A second credit, at `link.mbit` or the limit, binds every byte. The sender's note holds the limit and the last range.
At most four files of packets are now made ahead, since cursors count those as sent.

**Cost.** The note has version 3. A plant whose live data exceeds `link.mbit` now builds a backlog, where it used to send up to four times that rate.

**Tests.** `LimitedResend.*`, `BadDiode.TheLimitOfAResendAndItsMemoryOutlastAFailover`.
