# `energy_total` let a fast meter exceed `energy_max`

- **Found by:** An independent test of billing.
- **Showed as:** A meter that was read each minute counted six times its limit for ten days, and was billed as `ok`.
- **Cause:** Each step between readings got a whole quarter hour's allowance, and only `energy` checked their sum.
- **Fix:** Between any two readings, a total allows the limit once for each quarter hour of the period that they touch.
  Prorating it instead would refuse honest bursts.
- **Cost:** One more pass over the readings.
- **Test:** `Energy.ATotalKeepsToTheLimitInEachQuarterHour`, and `too_fast` in `energy_registers_test.cc`.
