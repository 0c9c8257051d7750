# A tiny parameter became zero

**Found by** an independent test of the clients. `$1::numeric` made 0 of 1e-19.

**Cause.** A bare `numeric` has 18 decimals. A literal with more was refused, but that check ran before the parameters were known.

**Fix.** A parameter or other constant that the cast would round to under nine digits is refused. Others are still rounded, since a client's plain `Decimal(1) / 3` has 28.

**What failed.** At first it also refused `round(cos(radians(90))::numeric, 4)`, which is how PostgreSQL's users round a float. An independent test of the fix found that. Leaving all casts within `round` and `trunc` unchecked then made 0 of `round($1::numeric * 1e18, 2)`. Now only a direct operand whose last decimals they drop is unchecked, which `test_but_a_floats_residue_can_be_rounded` shows.

**Test.** `test_a_parameter_is_not_rounded_away_by_a_cast_to_numeric`.
