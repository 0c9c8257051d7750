# A power cut in mid-month withheld the month

- **Found by:** An independent test of the fixes to billing. No release had it.
- **Showed as:** A register stood for two hours on the 15th, and three readings were missed. The month was `stuck` for good.
- **Cause:** A standstill that may be a freeze made its steps unknown, though it puts only its own readings in doubt.
- **Fix:** Those readings are marked as perhaps lagging, and only a period that starts or ends with one is withheld. The
  time for an unseen turn counts from the standstill's start, which the withheld steps used to cover.
- **Cost:** None.
- **Test:** `EnergyPauses.AStandstillAndASilenceWithinThePeriodChangeNoTotal`,
  `EnergyPauses.AFreezeAndASilenceTogetherMayHideATurn`.
