# A recall dropped what lay behind 64 gaps

**Found by** a developer, by reading. A replica that finds it has taken a rival for the chain's own drops what it has held since it opened. If it had opened with more than 64 runs of held spans, it deleted all
after the 64th too, unasked. In a restored office every replica did so, and that could be the only copy.

**Cause.** It took the end of what it held from the list for its reports, which is cut at 64.

**Fix.** It asks the store for all runs. It costs 16 bytes of memory for each.

**Test.** `ForgottenHistoryWithManyGaps.ARestoredOfficeKeepsWhatIsBehindTheLast`.
