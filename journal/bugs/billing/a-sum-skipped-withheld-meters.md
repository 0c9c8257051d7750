# A sum skipped withheld meters

**Found by** reading the manual, which advised a way round it. `SELECT sum(total) FROM energy_total(...)` left out each meter whose total was withheld, and gave too low a number with no sign of it. So did `sum(energy)`.

**Cause.** A withheld value is a NULL, and SQL's aggregates skip NULLs.

**Fix.** An aggregate is NULL if a withheld value reaches it (`sql/pushdown/withheld.h`). A refusal would have been simpler, but one bad meter would then fail a whole `GROUP BY`, and the manual's own advice too.
Making every NULL count would have broken `sum(CASE WHEN ... THEN total END)` and outer joins. So the plan carries a second column, which says whether a withheld value went into the first.

**Cost.** A day with one `missing` quarter hour now has no `sum(energy)`, though the next interval has that energy. `step := '1 day'` gives it. Past a recursive query, a wide pivot, or into a correlated subquery, no second column can pass, so every NULL counts there.

**Test.** `withheld_test.cc`, and `RandomStatementsOverBillsGiveTheSameRows`.
