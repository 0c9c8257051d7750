# A full register was billed as an idle meter

- **Found by:** An independent test of clients.
- **Showed as:** A meter stopped answering, and the collector wrote 4294967295, 99999999 or -1. The first month was withheld, and every later one was 0 and `ok`. A register that saturated at 2147483647 was billed too low even in the first.
- **Cause:** An idle week is judged with only three weeks before it, so the leap and the meter's work were out of view. Only zeros made the search go on.
- **Fix:** From a full or negative register it goes back until it sees the meter at work. A leap to a full register also counts as a great one: the first fix missed 9999999 after 5.7 million. Months at a full register before the meter first answered are `stuck` too, once it has.
- **Again:** A test of this fix found 4294967.295 and 4294967296, which are the same register in kWh and as a float. They count as full too.
  It also found other fillers, such as 9999. An idle week now looks back up to a year for the last change, and takes it in if it was a fall or a great leap. A full or negative register is doubted under a new serial number too, and a full one if the meter was never seen at work.
- **Left:** 0 or 9999 under a new serial number reads just like a new meter in an empty house. So does 9999 after a year (`KnownBugAnotherFiller*`).
  A later test saturated registers at 32767, 6553.5 and 9999.99. They are not added, since a small register passes such values in ordinary use, and could rest at one (`KnownBugARegisterThatSaturates*`).
- **Cost:** A bill for such a meter reads back to where it stopped, and for any idle one up to a year. As of a mark, it is refused if retention has since erased those rows.
  A meter that is replaced without a serial number, and then never moves, is `stuck` for a year.
- **Test:** `EnergyTwoFaults.ARegisterThatStaysFullIsNeverBilledAsIdle` and the `NorIs*` after it.
