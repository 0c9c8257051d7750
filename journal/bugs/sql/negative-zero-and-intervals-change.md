# -0.0 changed its sign, and Parquet wrapped intervals

Found by independent tests of SQL and of clients. Under `ORDER BY value`, -0.0 read back as 0.0. In a Parquet file every zero had the sign of the first, 57.9 days became 8.2, microseconds were
dropped, and a negative `age` failed the export.

**Cause.** DuckDB rebuilds a sorted column from its sort key. Its Parquet dictionary compares doubles by value. Parquet's interval is unsigned, with 32 bits of milliseconds.

**Fix.** A sort by floats, intervals or nested values has an expression for its key, so the column is carried along. A file with floats has no dictionary. An interval is written as text.
`GROUP BY` and `DISTINCT` still show one zero for both, which are equal in SQL.

**Cost.** Such a sort holds the column twice. DuckDB has one switch for all columns' dictionaries, so names in those files are only compressed, and have no Bloom filter. A reader must cast the text to get an interval.

**Tests.** `ExactnessTest.SortingChangesNoValue`, `Parquet.EveryValueReadsBackExactly`.
