# Grafana's buckets under a second took the wrong samples

Found by an independent test of clients. `floor(extract(epoch from time)/0.1)*0.1` over a 50 Hz series gave 80 of 100 buckets other samples than their own five.

**Cause.** `extract` gives an exact `numeric` in PostgreSQL, and gave a double here, so a sample on an edge fell to either side. DuckDB also divides decimals as doubles.

**Fix.** Over PostgreSQL, `extract` of `epoch`, seconds and milliseconds gives a decimal. On both ports, a quotient of decimals is computed from their digits, and is then the nearest double.
Buckets of whole seconds are still aggregated at the replicas.

**Cost.** Drivers hand those three over as decimals, as they do from PostgreSQL 14 and later. `date_part` still gives a double.

**Tests.** `test_samples_on_the_edges_of_grafanas_buckets` in `tests/test_postgresql_differential.py`, and `ExactnessTest.AQuotientOfDecimalsIsTheNearestDouble`.
