# The tail filled a gateway's disk to the last byte

**Found by** running the office's tests on the default budget. In a long cut of the WAN, the disk stayed full with no reserve, and `cache_full` came late.

**Cause.** The tail brought back spans that the gateway had dropped. The solver then asked to keep all spans from there on, in case it had to cancel them out of a mix. So none could be dropped.
[A resend](a-full-disk-dropped-a-paced-resend.md) had shown the same.

**Fix.** While the plant sends a tail, the solver's wish protects no span that has left the window.

**Cost.** On a full disk, the mixes that end a block of the tail may be of no use. The next pass brings those spans plain.

**Tests.** `OverflowBesideATail.LiveSpansMakeWayWithAnAlarm` and `OverflowBesideATail.SoDoTheSpansThatTheTailBringsBack`.
