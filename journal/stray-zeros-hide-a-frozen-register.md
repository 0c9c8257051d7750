# Stray zeros hid a frozen register

- **Found by:** An independent test of billing.
- **Showed as:** A value froze across the month's end while four polls in ten gave zero. The total was two days short,
  with only `stray_zero`.
- **Cause:** Each fall to zero and each return counted as the meter at work, so the search after the period ended before
  the catch-up.
- **Fix:** Only progress counts, and not a detour from which the register came back. Far after the period, zeros no
  longer use up the room for readings.
- **Cost:** Such a meter is read for longer.
- **Test:** `freeze_with_zeros` in `energy_registers_test.cc`.
