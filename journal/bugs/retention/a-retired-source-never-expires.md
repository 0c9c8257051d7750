# The rows of a retired source never expired

**Found by** an independent reading of the manual. They also never went to the cold store.

**Cause.** A row's age is the time that its plant has run since, and a retired plant runs no more.

**Fix.** Each replica counts, on its monotonic clock, how long its chain has not moved. While the source is retired, the directory records the least count as a later log time for the rows up to that position. The last seal, which never closes, expires too.

**What was weighed.** The office's wall time since the retirement would let one wrong clock erase a history. A command that adds a stated age would have to be repeated for years.
Adding the count to the plant's own time would expire rows early if the plant had been running unheard, so the greater of the two ages counts. Dropping the count when the plant returns would leave thinned files younger than their rule, which misleads a restore.

**On the way.** An independent test of the fix found two holes. After an admission the chain ends in an empty era, which was skipped in adding up an age, so nothing expired. And if the plant returned, its last seal was closed with younger rows, so a restore showed the expired ones again. A floor is now found at the standstill itself.

**Cost.** Fields at level 5, and one change of the directory an hour while any source is retired. Release 0.4.0 promised that such rows do not age, so its retirements keep that until the command is repeated. The last seal is hidden and not erased, and the last eight stay hot.

**Test.** `test_the_rows_of_a_retired_source_expire`, `test_the_files_of_a_retired_source_go_cold`, and `RetiredRows.*`.
