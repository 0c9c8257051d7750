# A collector that froze four times was billed as sound

- **Found by:** An independent test of billing.
- **Showed as:** One freeze across the month's end was `stuck`. With three earlier ones, the total was a day's half
  short and `ok`.
- **Cause:** The leaps that caught up counted as load, and three of them made the peak.
- **Fix:** That of [coarse registers](coarse-register-inflates-its-peak.md).
- **Cost:** A real load is withheld if it only ever comes as one step after a rest, and is about what the meter's usual
  load would have saved up. `energy_max` settles it.
- **Test:** `freezes` in `energy_registers_test.cc`.
