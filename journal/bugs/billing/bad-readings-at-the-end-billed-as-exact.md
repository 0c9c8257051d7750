# Two bad readings at the end of a history were an exact interval

- **Found by:** The model in `energy_total_test.cc`, in 6 of 25,000 histories with five troubles.
- **Showed as:** A register of 20 million ended with 0 and 3277, and `energy` gave 3277 as exact.
- **Cause:** A short stretch after the last break was trusted, though it would be dropped as a glitch if the meter came
  back.
- **Fix:** It is `suspect` until it has four rises, or about half as many readings as the longest stretch. The model now
  has no wrong interval in 100,000 histories.
- **Left:** The peak is learned in and around the period, so a step near the limit may be withheld in one period and
  given in another. The amount is the same wherever it is given.
- **Cost:** The first three intervals after a reset wait for the fourth.
- **Test:** `Energy.TwoBadReadingsThatFitEachOtherDoNotEndAHistory`.
