# One file of a load overwrote another

Found by an independent test of the clients. Where `jan.csv` ended and `feb.csv` began, an unfinished 0.1 replaced 5.5.
Two InfluxDB 2 exports of one series kept only the second's values. Both exited with 0.

**Cause.** Files could share their edge whatever the values, and the count that found the clash threw it away. The
reader of annotated CSV did not list its series.

**Fix.** A clash between CSV files stops the load and the preview, and shows both rows. Annotated CSV lists its series
under the same hashes as plain CSV. Line protocol keeps its rule that a later line wins, and the load counts those.

**Cost.** `weir preview` reads files that meet once more.

**Test.** `tests/test_load_cases.py`, the cases named `files`. `test_two_sensors_files_do_not_overwrite_each_other`
expected the overwrite, and now expects the refusal.
