# A huge value hid the console's axis, or itself

**Found by** an independent test of the console.

**Symptom.** With one sample of 3.4e38 the axis had no labels. With 1.8e308 the line looked flat.

**Cause.** The chart library has no ticks above about 1e32, and the padded range overflowed.

**Fix.** Such a trace is drawn in a larger unit, and labelled with its exponent.

**Test.** `test_a_huge_value_hides_neither_the_axis_nor_itself`.
