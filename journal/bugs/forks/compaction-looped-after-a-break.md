# Compaction looped after a break

**Found by** timing `changes()` after three admissions. In 2 of 8 runs, the idle replicas used a core each.

**Cause.** A gap may end, or an admission be made, in the middle of a seal. The next era's first file then begins before the era does. If that seal was the first of a run of eight, the run was merged.
The era threw the result away because it began too early, and the same merge began again at once. No later file of that chain was ever compacted.

**Fix.** A run with such a file is not merged.

**Cost.** About twenty more files stay for each such break.

**Test.** `CompactionAfterABreak.PassesOverAFileThatBeginsBeforeItsEra`.
