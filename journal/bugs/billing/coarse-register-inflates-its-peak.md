# A coarse register learned a peak far above its load

- **Found by:** An independent test of billing.
- **Showed as:** A register in whole kWh, polled each minute, was exchanged in a gap for one 4,000 higher. It was billed
  4,380 for a true 380.
- **Cause:** A tick of the last digit counted as load within the one poll that showed it.
- **Fix:** A rise is spread over the time since the register last changed. One that is more than the meter could have
  saved up in that time still counts as a burst, as a boiler's is after a night at rest.
- **Cost:** None in [the model](../../billing-model-of-registers.md).
- **Test:** `exchange_in_outage` in `energy_registers_test.cc`.
