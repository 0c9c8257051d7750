# Two exports to one file published a file full of NULs

**Found by** a second independent test of the clients.

**Symptom.** A second `weir query --output a.csv` began while the first ran. The first exited with 0, and a quarter of its file was NUL bytes.

**Cause.** Both wrote to `a.csv.partial`.

**Fix.** Each export has a name of its own until it is whole, for Parquet too.

**Cost.** A killed export's partial file is no longer overwritten by the next run.

**Test.** `tests/test_overlapping_exports.py`.
