# A gateway with a full disk dropped a resend, even at the advised rate

**Found by** the project's own tests. The chain halted again, and needed a second resend.

**Cause.** Two things filled the disk that the gateway could not drop.

- The spool of live spans had files of 16 MiB, and one waiting span kept a whole file.
- The solver asks to keep all spans from the oldest that it may have to cancel out of a mix. In a resend, that was the whole backlog, also after the office had it.

**Fix.** Each file of a spool is about a quarter of the whole. While resent spans wait, delivered spans that the plant no longer repeats can be dropped. If a mix needs one, it is fetched from the office.
Either change alone was not enough.

**What no design can do.** The test used to resend 2.4 MB at the diode's rate, twice within 10 s, into a disk of 1.5 MB that a WAN empties at 60 kB/s. Nothing can slow the plant but the operator.
So the test now gives the `--mbit` that the alarm advises. The alarm has that once a backlog has crossed the WAN for five seconds and one span.

**Cost.** A small spool has a few more files.

**Test.** `AfterAGatewaysDiskOverflowed.AResendAtTheAdvisedRateWorksTheFirstTime`.
