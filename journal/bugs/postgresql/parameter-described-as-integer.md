# A factor was cut to an integer

**Found by** an independent test of this release's fixes to SQL.

**Symptom.** With asyncpg, `count(*) * $1` with 0.25 answered 0.

**Cause.** A parameter in arithmetic was newly described by the type that it meets, and the driver cut it to fit.

**Fix.** One that meets an integer stays untyped, so such a driver asks for a cast, as before.

**Test.** `AParameterThatMeetsAnIntegerIsNotDescribedAsOne` in `exactness_test.cc`.

## A parameter that meets two types of number

An independent test found that `time_ns > $1` beside a later `$1::float8` was described as a float, and so compared to the nearest 256 ns. No release had it: that type was meant to keep the fraction in `$1 = 0 OR value > $1::float8`.
Other such parameters were described as text, for which asyncpg refuses a number. All are now announced as `numeric`, and each use takes the number as it needs (`test_a_parameter_that_meets_two_types_of_number_keeps_its_digits`).
