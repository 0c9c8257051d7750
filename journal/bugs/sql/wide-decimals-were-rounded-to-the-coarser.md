# Where two wide decimals met, both were rounded to the fewer decimals

- **Found by:** An independent test of clients. 0.2.0 has it too.
- **Showed as:** `coalesce(total, round(end_register - start_register))` gave 204 for a total of 204.4. So did `CASE`, `greatest`, lists and `UNION`, with any product of `int_value` or `sum(energy)`.
- **Cause:** Those are decimals of 38 digits. If their common type would need more, DuckDB drops decimals and keeps room for whole digits that no such value has.
- **Fix:** `engine/library_type_mends.cc` takes that room away before DuckDB chooses the type, so the finer one decides, as it does in a comparison.
- **Not chosen:** Mending the plan afterwards would have to change the types of everything above. Refusing the rounding would refuse a bill with two tariffs.
- **Cost:** A value with more whole digits than the other's decimals leave room for, which is 32 beside a total, is now an error.
- **Test:** `test_two_wide_decimals_keep_the_decimals_of_both`.
