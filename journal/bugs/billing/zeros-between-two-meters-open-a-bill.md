# Zeros between two meters opened a bill

- **Found by:** An independent test of the fixes to billing. No release had it.
- **Showed as:** A collector wrote 0 while a meter was exchanged over the month's end. The new month started from that
  zero, and billed the new meter's first count as `ok`.
- **Cause:** The exchange was put at the fall to zero, and all later steps were trusted.
- **Fix:** Until the new serial number is read, steps from a zero or an unchanging value after the break are `exchange`.
- **Cost:** A new meter that really starts at zero is billed from its first rise, if its number comes later.
- **Test:** `EnergyPauses.ZerosBetweenTwoMetersAreNoReadingsOfTheNewOne`.
