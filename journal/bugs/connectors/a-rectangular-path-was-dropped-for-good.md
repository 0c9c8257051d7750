# A rectangular path was dropped for good

- **Found by:** An independent check of the collector's record.
- **Showed as:** Two paths had integer phasors of one scale, one polar and one rectangular. The second counted as another device, and was dropped after the first had died.
- **Cause:** Values with equal steps were taken to have one encoding, and so had to be equal.
- **Fix:** A rectangular phasor's step is the diagonal of its two roundings.
- **Cost:** None.
- **Test:** `UnlikePaths.ARectangularOneOfTheSameScaleTakesOver`.
