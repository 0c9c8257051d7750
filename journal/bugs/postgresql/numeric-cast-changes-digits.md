# Casts between doubles and decimals changed digits

Found by two independent tests of clients. `trunc(value::numeric, 2)` of 1234567.89 was 1234567.88, and `value = ANY(list)` missed a sixth of the doubles that had just been read.

**Cause.** DuckDB multiplies or divides by a power of ten, which rounds twice. An earlier repair covered only a cast that stood directly on one constant.

**Fix.** Both casts go through the digits (`sql/duckdb_repairs/casts.cc`). PostgreSQL's clients get that server's 15 digits, and others the fewest that read back the same.
Replacing the casts was not enough for `ANY`, whose cast DuckDB binds apart from the session: it is bound again.

**Cost.** Such a cast takes some hundred nanoseconds a value, not a few.

**Tests.** `ExactnessTest.ADoubleAndItsDigitsAreCastToEachOther`, and `test_numbers` in `tests/test_postgresql_differential.py`.
