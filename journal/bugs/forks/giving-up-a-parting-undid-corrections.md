# Giving up the file with a parting undid corrections

**Found by** an independent test of the operator's tools.

**Symptom.** A plant had been resumed from a snapshot, and followed. The office was later restored without the old history's file in which the two parted, and that gap was given up.
Samples that the old history had corrected long after the gap showed their first value for good.

**Cause.** A row of the doubted stretch is a repeat if the old history has the same value. With the old rows gone, every repeat passed for a new write.

**Fix.** A row at a position that the old history has given up is not compared. It loses to that history's later writes and deletions of the sample. If there are none it is read, and so takes the lost row's place.

**Beyond any fix.** A true new write in that range, to a sample that the old history also wrote later, loses as well. Only the lost file could tell it from a repeat, and two histories seldom write one sample apart.
Leaving out the whole stretch was not chosen, since that would lose all of its new rows.

**Test.** `AmbiguousWrites.ARepeatOfWhatWasGivenUpUndoesNoLaterCorrection`.
