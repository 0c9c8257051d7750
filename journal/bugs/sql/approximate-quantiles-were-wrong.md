# Approximate quantiles were wrong for NaN and for decimals

- **Found by:** An independent test of SQL (NaN), and the check of that fix (decimals).

| Showed as | Cause | Fix, in `sql/duckdb_repairs/aggregates.cc` |
|---|---|---|
| `approx_quantile` and `reservoir_quantile` gave the least value for a fraction of NaN | DuckDB refuses a fraction under 0 or over 1, and NaN is neither | Refused while binding, as `quantile_cont` does |
| Of decimals, they gave whole numbers, and `reservoir_quantile` one number for a list of fractions | DuckDB's overloads for decimals put those for integers in their place | Those overloads are gone, so decimals are taken as doubles |

- **Test:** The cases of both functions in `tests/test_sql_limits.py`.
