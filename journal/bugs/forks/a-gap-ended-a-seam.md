# A gap ended a seam

**Found by** a reading of the code, and then by an independent test of the core. An office was restored from a backup that lacked one file of an admitted run, and that gap was given up. The rest of the run then undid the chain's later corrections and deletes, and `conflicts` was empty.

**Cause.** The break that skips a gap had no seam, so all behind it ranked last. The same held in the seam of a copy that had run beside the old plant.

**Fix.** Such a break now has the seam that the gap lies in. It ranks where the part before the gap does, and after that part.

**What failed.** Making the rest an admitted run of its own: the chain did not become live again.

**Format.** A gap's break may have `seam`, `shared_through` and `shared_era`, from level 5 on.

**Test.** `GapInASeam.DoesNotEndIt`.
