# Sums and means of huge values were infinite

Known from the manual. `avg(value)` of 1.5e308 and 1.5e308 was `Infinity`, with status 200.

**Cause.** Neither DuckDB's sum of doubles nor Weir's sum of partial sums looked for an overflow.

**Fix.** Both fail if finite values give a sum that is not, as PostgreSQL's do. An infinity that the statement computed itself, as by `1 / 0`, still passes. No cost.

**Test.** `ExactnessTest.ASumThatOverflowsIsRefused`.
