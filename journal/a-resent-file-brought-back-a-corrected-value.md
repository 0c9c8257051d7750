# A resent file brought back a corrected value

**Found by** an independent test of the operator's tools. A rule erased a sample and its correction, and was then taken out. The office was
restored without the sample's file, the plant resent it whole, and queries showed the value that had been corrected.

**Cause.** Only the rules in force thinned a file, and the files after it had been thinned by a rule that was gone.

**Fix.** A plant's file that lands before a thinned one is thinned on its way in, of the series that later files are known to have lost.
Their names say which rules thinned them, unless compaction or copying has dropped that. Then a series goes only if every setting that may
have thinned the last such file had expired it by that time.

**What failed.** The first fix applied every former setting, as if each had thinned that file. An independent test showed that a former rule of ten years
then erased rows that were 20 s old.

**What is left.** With several former settings that differ on a series, and no name to tell which was at work, the series is kept. Its corrected value can
then still come back. Erasing it could lose rows that no rule had expired.

**Tests.** `src/store/lineage/late_file_test.cc`.
