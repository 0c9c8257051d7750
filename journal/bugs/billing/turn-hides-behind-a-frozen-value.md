# A turn of the register hid behind a frozen value

- **Found by:** An independent test of billing. 0.2.0 has it too.
- **Showed as:** A 16-bit register was frozen for 8 to 20 hours. Nine of 48 such meters were billed a turn or two short.
- **Cause:** The catch-up ended just above the frozen value, and the time for a turn was counted from the last reading.
- **Fix:** After a standstill twice as long as all others, it counts from the standstill's start.
- **Left:** This is done only if four steps at the peak are a hundredth of `modulus`. A larger register hardly ever lands
  so near, and every long shutdown of a large site would be withheld. A freeze no longer than the meter's rests is not seen.
- **Cost:** A real shutdown of that length on a small register is `turn`.
- **Test:** `EnergyPauses.ASmallRegisterDoesNotTurnUnseen*`, `EnergyPauses.ALargeRegisterIsBilledThroughAShutdown*`.

[One rule for all standstills](freeze-billed-as-a-rest.md) has since replaced this one.
