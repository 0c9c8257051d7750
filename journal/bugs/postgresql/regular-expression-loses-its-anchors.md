# A regular expression with a misplaced anchor matched other rows

Found by the comparison with a PostgreSQL server, on its second seed: `'ab' ~ 'a^'` was true, and `'ab' ~ '^^'` false.

**Cause.** DuckDB's `RegexOptimizationRule` turns simple expressions into `LIKE`, and looks only at whether they have an anchor.

**Fix.** The rule is taken out. **Cost.** RE2 runs where `LIKE` did, and `key ~ '^feeder'` no longer has the replica find the series; `LIKE 'feeder%'` does.

**Test.** `PlanningTest.AnAnchorCountsWhereItStands`.
