# A resent file brought back a corrected value

**Found by** an independent test of the operator's tools. A rule erased a sample and its correction, and was then taken out. The office was
restored without the sample's file, the plant resent it whole, and queries showed the value that had been corrected.

**Cause.** Only the rules in force thinned a file, and the files after it had been thinned by a rule that was gone.

**Fix.** A plant's file that lands before a thinned one is thinned on its way in, of the series that later files are known to have lost.
Their names say which rules thinned them, and now keep that through compaction and copying. Their contents say it too: a thinned file names a series that it has lost, and has none
of its rows. Compaction merges thinned files only if that stays true: all have one stage in their names, and the chain has had one setting with rules.

**What failed.** The first fix applied every former setting, as if each had thinned that file. An independent test showed that a former rule of ten years
then erased rows that were 20 s old. The second took out a series only if every setting on record had expired it. That kept corrected values if the settings differed. It also lost
rows, as a review suspected: the rule that had done the thinning may not be on record, as after an upgrade from 0.1.0, and in an ended era a rule of any length passed for it.

**What is left.** Releases up to 0.2.0 dropped the stage from a name, and merged a thinned file with a whole one. If the series has rows in the whole one, the merger looks just as it would if the rule had
taken out another series. One case needs the resent rows erased and the other needs them kept, so they are kept. The same holds for a copy of a file that 0.1.0 thinned, since it dropped the series' names too.

**Cost.** Once a chain has had two settings with rules, its thinned files are no longer compacted. A resent file reads the names of later thinned files until each of its series is decided.

**Tests.** `src/store/lineage/late_file_test.cc`.
