# A resent file brought back a corrected value

**Found by** an independent test of the operator's tools. A rule erased a sample and its correction, and was then taken out. The office was
restored without the sample's file, the plant resent it whole, and queries showed the value that had been corrected.

**Cause.** Only the rules in force thinned a file, and the files after it had been thinned by a rule that was gone.

**Fix.** A plant's file that lands before a thinned one is thinned on its way in, by each setting that has been in force. Its age is taken as
it was when the last thinned file came due, and not as it is now. So a longer rule that never came due erases nothing.

**Rejected.** A file's name says which rules thinned it, but compaction and copying drop that.

**Cost.** With several former settings, the file loses the rows that any of them would have erased. Settings that were never confirmed are not used.

**Test.** `LateFile.AResentFileIsThinnedByARuleThatHasSinceBeenTakenOut`.
