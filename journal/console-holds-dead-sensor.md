# The console drew a dead breaker as closed

**Found by** an independent test of the console.

**Symptom.** A state that had been polled each second, and had stopped before the period, was a solid line up to now.

**Cause.** Whether a sensor is polled was judged by the samples in the period alone, and there were none.

**Fix.** The 16 samples before the period count too.

**Test.** `test_a_polled_breaker_that_died_before_the_period_is_not_held`.
