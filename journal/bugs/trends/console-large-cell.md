# A large cell froze the console

**Found by** an independent test of the console.

**Symptom.** `SELECT list(value) FROM samples` held up the page for 9 s.

**Cause.** The rows shown were capped, but not a cell's length.

**Fix.** The page shows a cell's first 2,000 characters, and says so. The CSV has all.

**Test.** `test_a_huge_cell_is_cut_on_the_page_and_whole_in_the_file`.
