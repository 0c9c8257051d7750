# Stray zeros hid a frozen register

- **Found by:** An independent test of billing.
- **Showed as:** A value froze across the month's end while four polls in ten gave zero. The total was two days short,
  with only `stray_zero`.
- **Cause:** Each fall to zero and each return counted as the meter at work, so the search after the period ended before
  the catch-up.
- **Fix:** Only progress counts, and not a detour from which the register came back. The room for readings after the
  period is spread over the time searched, so a fast meter's glitches cannot use it up.
- **On the way:** A first fix ignored zeros far from the period, but other glitches still used up the room.
- **Cost:** Such a meter is read for longer.
- **Test:** `Energy.GlitchesDoNotCrowdOutTheEndOfAFastMetersFreeze`, and
  `freeze_with_zeros` in `energy_registers_test.cc`.
