# A parameter that was NULL was refused, though it was cast

- **Found by:** An independent test of clients. It is a regression of describing statements with examples.
- **Showed as:** With asyncpg, `int_value * $1::numeric` given `None` failed with "cast each parameter".
- **Cause:** The column was described as `numeric`. DuckDB takes a function of NULL for an integer NULL, so the types differed when it ran.
- **Fix:** If the types differ and a parameter is NULL, the statement runs again inside one that casts its columns (`pg/retyping.h`). Only NULLs and widening casts pass.
- **Cost:** Such a statement is begun twice.
- **Test:** The cases with `None` of `test_a_cast_parameter_is_described_as_it_runs`.

The same test found two more faults of descriptions. `test_a_parameters_first_use_gives_its_type` shows both.

| Showed as | Cause | Fix |
|---|---|---|
| In `time >= $1 AND time < $1::date + 1`, asyncpg dropped the clock of its instant | Any cast gave the parameter its type | Its first use does, as in PostgreSQL. A later cast only widens an integer. As a last resort, it still cut the clock off `$1 - interval '1 hour'`, which now needs its own cast |
| JDBC failed to read `int_value * ?` with 1.25 | The column was described with the scale of the example, 0 | A second example shows whether the scale varies, and then none is given |
