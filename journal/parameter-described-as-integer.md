# A factor was cut to an integer

**Found by** an independent test of this release's fixes to SQL.

**Symptom.** With asyncpg, `count(*) * $1` with 0.25 answered 0.

**Cause.** A parameter in arithmetic was newly described by the type that it meets, and the driver cut it to fit.

**Fix.** One that meets an integer stays untyped, so such a driver asks for a cast, as before.

**Test.** `AParameterThatMeetsAnIntegerIsNotDescribedAsOne` in `exactness_test.cc`.
