# A reset that rests at zero was billed as a roll-over

- **Found by:** An independent test of billing.
- **Showed as:** With `modulus`, a register at 96.9 million was reset and rested for two weeks. The total was 6,367,908
  for a true 3,267,908.
- **Cause:** Zeros between the top tenth and the bottom tenth were always taken as stray, so the whole rest counted as
  time at full load.
- **Fix:** They are stray only if the later reading is too high to have come from zero, or the register could have
  rolled over by the first zero.
- **Cost:** A real roll-over is withheld if stray zeros hide it and end just after it.
- **Test:** `Energy.AResetThatRestsAtZeroIsNoRollover`, and `reset_and_rest` in `energy_registers_test.cc`.
