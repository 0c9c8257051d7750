# An invoice's amount was a cent short

- **Found by:** An independent test of clients.
- **Showed as:** `round(total / 1000 * 1.15, 2)` gave 106 of 500 meters a cent less than PostgreSQL does.
- **Cause:** The quotient was rounded to a double, and then the product. 1217.045 came out as 1217.0449999999998.
- **Fix:** `+`, `-`, `*` and `/` that go on from a quotient of exact numbers make one fraction, which is divided at the end (`sql/duckdb_repairs/exact_formulas.cc`).
- **Not chosen:** Making such a quotient a decimal. The releases give a float, and in Python a `Decimal` cannot be multiplied by one.
- **Left:** A quotient that passes through a subquery, a function, a sign or an aggregate, or meets a parameter without a type, is a float from there on. As a float, `total / 1000` is cast to an integer with halves to even.
- **Cost:** Such a formula is worked out in long doubles, which are slower: in one run on a busy machine, `sum(i / 1000 * 1.15)` of 20 million rows took 2.07 s, and 0.17 s before.
- **Test:** `test_a_formula_that_goes_on_from_a_quotient_loses_no_cent` and `test_a_formula_of_exact_numbers_is_the_nearest_float`. `test_a_quotient_from_a_subquery_loses_no_cent` is expected to fail.

What is left open here, and its expected failures, were settled [later](../../postgresql-answers-or-refuses.md).
