# A dead meter was billed once it was exchanged

- **Found by:** An independent test of the fixes to billing. 0.2.0 has it too.
- **Showed as:** A meter died on the 27th. Once it was exchanged or read zero, that month was `ok` and 16% short.
- **Cause:** A standstill that ended in a break was not doubted.
- **Fix:** It is, since the register was never seen to go on.
- **Cost:** A site that really shut down within three weeks before an exchange is billed only up to the standstill.
- **Test:** `EnergyPauses.ADeadMeterStaysStuckOnceItIsExchangedOrReadsZero`.
