# A serial number that came late put the exchange in the wrong month

- **Found by:** An independent test of billing.
- **Showed as:** With the number polled each night, an exchange on 31 October was billed in October, and November was
  withheld.
- **Cause:** The exchange was put at the first reading after the new number.
- **Fix:** It lies between the last old number and the first new one, at most eight days apart, and the readings on both
  sides of the period are read that far. One break of the register in that time places it; otherwise every step is in
  doubt. The limit keeps a number that is written only on change from spoiling a whole year. A first number that ends a
  silence counts too, since the one before may have expired.
- **Cost:** An exchange that leaves no break withholds all the time since the last old number. A query makes two more
  lookups of serial numbers.
- **Test:** `Energy.AnExchangeIsWhereTheRegisterBreaksOrElseAnywhereSinceTheLastOldNumber`,
  `Energy.AFirstSerialNumberThatEndsASilenceMayBeANewMeters`, and `late_serial` in `energy_registers_test.cc`.
