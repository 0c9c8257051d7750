# Repeats past a skipped gap undid corrections

**Found by** an independent check of the record. A plant was restored twice within a minute, its diode replayed old files, and the second ruling gave up a gap. Up to 47 of 50 corrected samples had their old values again.

**Cause.** A restored plant repeats the seal in which it parted, and its break says how far that is not read again. A later break that only skips a gap had no such bound, so the rest of the repeats counted as new writes.

**Fix.** An era past a gap keeps the bound of the fork before it. Nothing stored changes.

**Test.** `LineageTest.WhatARestoredPlantRepeatsPastASkippedGapUndoesNoCorrection`.
