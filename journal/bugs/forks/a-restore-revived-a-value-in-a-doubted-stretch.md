# A restore revived a corrected value in a doubted stretch

**Found by** an independent test of the operator's tools.

**Symptom.** A rule erased a sample and its correction, the plant was restored from a snapshot that had the sample, and the rule was lifted. After a whole restore of the office, the first value showed for good.

**Cause.** The stretch's repeats are found by comparing them with the old history, which the rule had thinned. Only the retention's record made up for that, and a backup does not say how far a rule had come.

**Fix.** The old history's thinned files are asked which series they have lost. Those leave the stretch, as they do under the rule itself.

**Cost.** Resolving a stretch reads the names of those files.

**Test.** `Lineage.ARepeatOfWhatAFormerRuleErasedIsNotTakenForNew`.
