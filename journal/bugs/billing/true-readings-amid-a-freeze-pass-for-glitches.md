# True readings amid a freeze pass for glitches

- **Found by:** An independent test of clients.
- **Showed as:** A collector repeated its last value, and the meter's true readings were written at the months' ends, as the manual advised. After a short freeze, the bills stayed withheld.
  Once a freeze was three weeks old, its first month was billed 39% short and the next ones as 0.
- **Cause:** A short stretch after which the register is back at its old value is dropped as a glitch. What is left is a standstill, which after three weeks counts as a rest.
- **Not fixed,** and no change was tried. A dropped reading that the load could have reached might keep the standstill `stuck`, but one wild reading would then withhold an empty house's bills.
  Such special cases have each brought a new fault, and this one could no longer be tested independently.
- **The manual's advice** was wrong, and now says to delete the repeats first. That settles both cases.
- **Test:** `tests/test_billing_freezes.py` has that advice, and an expected failure for each case.
