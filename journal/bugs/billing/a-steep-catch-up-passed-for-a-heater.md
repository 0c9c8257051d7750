# A steep catch-up passed for a heater's

- **Found by:** An independent test of fixes.
- **Showed as:** A freeze of two hours on every other night, made up for in two polls, gave 66 wrong daily totals of 156.
- **Cause:** On some night, an ordinary step that happened to be high was counted into the catch-up, which made it long enough for a heater's. That one rest excused the other nights. So did a freeze in the middle of which the readings began.
- **Fix:** Last steps of under an eighth of the first do not count for the catch-up's length, and a standstill whose start was not seen excuses none.
- **Cost:** A real load that restarts at over eight times its last step is more often `stuck`: of 72 made-up sound meters, five pumps had 106 daily totals withheld, not 82.
- **Left:** Two polls of a quarter hour are as slow as a heater (`KnownBugAFreezeByTheClock*`).
- **Test:** `EnergyTwoFaults.AFreezeOnEveryOtherNightThatCatchesUpInTwoPollsIsNoRest`.
