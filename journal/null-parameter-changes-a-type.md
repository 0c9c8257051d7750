# A parameter that was NULL was refused, though it was cast

- **Found by:** An independent test of clients. It is a regression of describing statements with examples.
- **Showed as:** With asyncpg, `int_value * $1::numeric` given `None` failed with "cast each parameter".
- **Cause:** The column was described as `numeric`. DuckDB takes a function of NULL for an integer NULL, so the types differed when it ran.
- **Fix:** If the types differ and a parameter is NULL, the statement runs again inside one that casts its columns (`pg/retyping.h`). Only NULLs and widening casts pass.
- **Cost:** Such a statement is begun twice.
- **Test:** The cases with `None` of `test_a_cast_parameter_is_described_as_it_runs`.
