# A stand-in meter was no exchange unless it was read

- **Found by:** An independent test of billing.
- **Showed as:** The serial number went from A to T and back, while T's register was unread, zero or of bad quality. The
  total lacked that week.
- **Cause:** The serial number was looked up only at good readings, and compared between the two ends of a step.
- **Fix:** Exchanges come from the serial number's own samples (`meter_exchanges.h`), and are laid over the steps that
  remain once glitches are dropped.
- **Cost:** None.
- **Test:** `Energy.AStandInThatIsNeverReadIsAnExchange`.
