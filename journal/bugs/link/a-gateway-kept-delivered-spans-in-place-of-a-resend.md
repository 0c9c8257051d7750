# A gateway kept delivered spans in place of a resend

- **Found by:** `AfterAGatewaysDiskOverflowed.AResendAtFullRateWorksTheFirstTimeToo`, once the transfer had changed its timing.
- **Showed as:** After one resend into a full disk, 336 positions never came, and a second resend was needed. Half of the disk held spans that the office had.
- **Cause:** The solver of a resend holds on to all spans from its block on. Delivered ones therefore made way only down to half of the disk's reserve, and only once a second. The last encore brought more than that in half a second.
- **Fix:** While an office lacks a part of what was resent, delivered spans before the plant's window are worth the least. They make way for all the bytes that the gateway knows to be missing.
- **What was rejected:** More encores. The room would have been as short for each of them.
- **Test:** The same one, which now passes on nine seeds of nine.
