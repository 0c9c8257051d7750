# A dead sensor had a mean until its hold ran out

**Found by** the measure of sensors that get an answer. A sensor with a deadband died, and its last value was the mean of a further day, with full coverage and no reason.

**Cause.** A declared hold was believed even once it had run out, which shows that the sensor died at some time in it.

**Fix.** Each bucket that such a hold reaches has a reason. If it has no sample of its own, it has no mean either. The verdict goes by the samples and `complete_through` alone, so it is the same in every period.
The console exports no state as known that rests on such a hold.

**What was rejected.** Withholding every such bucket would take a day's mean from a polled sensor for one outage, whose hold is three periods. A hold is declared to get just those means.

**What no fix can give.** Until its hold runs out, a dead sensor has sent the same as a steady one. So a mean that was given then may be withheld later.

**Cost.** A sensor that is sound, but silent for longer than its declared hold, loses the means of the empty buckets in that hold.

**Tests.** `test_a_hold_that_has_run_out_gives_no_plain_mean`, `Trend.MeansOfGoodSamplesAreThoseOfAPlainModelInAnyPeriod`.
