# The console drew a dead breaker as closed

**Found by** an independent test of the console.

**Symptom.** A state that had been polled each second, and had stopped before the period, was a solid line up to now.

**Cause.** Whether a sensor is polled was judged by the samples in the period alone, and there were none.

**Fix.** The 16 samples before the period count too.

**Again.** A later test found a current of whole amperes that read 0 and died drawn as a level line, since its last value alone made it a state. Those 16 samples must now be states too.

A test of that fix found that one fault code among them, such as 255, made a live breaker show "No numbers". They may now hold one other code, no more often than the state changes.

**Tests.** `test_a_polled_breaker_that_died_before_the_period_is_not_held` and the two after it.
