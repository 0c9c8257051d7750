# A whole turn of the register inside a gap was dropped

- **Found by:** An independent test of billing.
- **Showed as:** A six-digit register went unread for 5.5 days, and its total was exactly 1,000,000 short.
- **Cause:** The checker took the least rise that fits, and never asked whether one more turn fits too.
- **Fix:** Once glitches are dropped, each step is tested for a second amount, and gets the new flag `turn` if there is
  one. That covers steps across stray readings, and equal readings on both sides of an edge. A register that was seen to
  stand still at that value is exempt.
- **On the way:** The allowance for meters with few readings made each of their steps a possible turn, so this test
  leaves it out. A month's `energy_max` would have done the same, so it is prorated here. Roll-overs hid many readings
  from the learning of the peak, which then came out too low to see a turn; they no longer do.
- **Cost:** A silence in which 1.5 times the peak would make a turn is withheld, though the meter may have made none.
  See [the model](../../billing-model-of-registers.md).
- **Test:** `Energy.ASilenceThatHadTimeForAWholeTurnProvesNothing`, and `turn_in_outage` in `energy_registers_test.cc`.
