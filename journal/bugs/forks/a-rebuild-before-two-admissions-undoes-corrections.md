# A rebuild before two admissions undoes corrections

**Open.** No fix has been tried.

**Found by** an independent test of the fix for [a rebuild between two admissions](admitted-runs-ranked-wrongly.md).

**Symptom.** Two gaps were given up, the plant was rebuilt, and `new-lineage` followed the new plant. Then the files of both gaps were admitted, the earlier gap first. In 2 of 11 runs, the later gap's corrections and deletes lost to the earlier gap's writes. They were listed in `conflicts`.

**Cause.** Not confirmed. After the ruling, neither gap's run is marked `is_of_followed`. So `ends_of_runs_before` in `src/office/lineage/admission_plan.cc` can tell that they are of one history only from the heads that the office still has. Without that link, the first to be admitted wins.

**Test.** `AdmittedLots.KnownBugARebuildBeforeBothAdmissionsUndoesALaterGapsCorrection` is expected to fail. It takes the same steps, and the correction loses every time. `TwoGaps.*` pass with no rebuild, and with one between the admissions.
