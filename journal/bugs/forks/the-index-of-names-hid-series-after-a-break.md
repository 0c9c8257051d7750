# The index of names hid series after a break

**Found by:** An independent check of a record of requests against the promises.

**Symptom:** After `new-lineage`, queries that named no source got 200 and no rows for series that the plant made later. After `admit`, the admitted history's series were missing in the same way. It lasted, and needed no fault, only queries by name during the ruling.

**Cause:** The index skipped a chain whose point had no more series than the point at which its names were fetched, under the same ruling. But a point counts the series of one era, and passes through several under one ruling.
A ruling's first point is the old era's, so the count then fell. During an admission it stood still while names were added. A series first written inside a given-up gap was counted at once, but listed only from its next use.

**Fix:** The count is trusted only for a chain without a break. Any other is always visited, whatever made the break. Resetting the count at a break would not have cured the admission.

The count was also the newest era's while the point lay in an earlier one that was still being filled. A replica that was ahead rewound that earlier era to this count, and so left out some of its series. A point now has the count of the era that it lies in.
Kept pins and snapshots were right, since they go by ruling, position and hash.

**Cost:** Each statement that names no source visits every chain with a break, and is refused while one of them cannot be read. To skip such a chain, a replica would have to say that the fetched names are of its newest era.

**Tests:** `ChainPickerTest.ANewLineagesSeries*` and `.AdmittedSeries*`, `BoardCopyTest.APointInAnEra*`, and `test_names_after_a_break.py`.
