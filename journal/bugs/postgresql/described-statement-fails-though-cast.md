# Drivers were told to cast parameters that were cast

Found by an independent test of clients. With asyncpg, JDBC and ODBC, `total * $1::numeric` and `key || $1::text` failed with "cast each parameter", and `split_part(key, ',', $1::int)` asked for a text.

**Cause.** A statement was described with NULL for each parameter. DuckDB takes most functions of NULL for a NULL of no type, so the column that was announced was not the one that came.
It also forgets a parameter's type if the cast is followed by another.

**Fix.** `sql/engine/description.cc` takes a parameter's type from its cast, and binds with an example of each type. Only a parameter on whose example the statement fails, such as the unit of `date_trunc`, is NULL.

**Cost.** Such a statement is bound once more for each of its first 32 parameters, when it is first described.

**Test.** `test_a_cast_parameter_is_described_as_it_runs` in `tests/test_postgresql_forms.py`.

A percentile's fraction as a parameter was still refused if any column was a decimal, as an independent test found. The second stand-in for it was 2, which is no fraction. It is now one.
