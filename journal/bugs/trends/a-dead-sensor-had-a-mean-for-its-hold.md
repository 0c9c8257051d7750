# A dead sensor had a mean until its hold ran out

**Found by** the measure of sensors that get an answer. A sensor with a deadband died, and its last value was the mean of a further day, with full coverage and no reason.

**Cause.** A declared hold was believed even once it had run out, which shows that the sensor died at some time in it.

**Fix.** A hold that runs out covers nothing: the value ends with its sample. A bucket that is left with no mean has a reason. The verdict goes by the samples and `complete_through` alone, so it is the same in every period.
The console exports no state as known whose mean is withheld.

**What was tried,** on the 140 daily means of dying sensors and the 63,573 hourly means of real data in `bench/sensors.py answers`:

| A bucket that such a hold reaches | Means that differ from the truth | Real means lost |
|---|---|---|
| keeps its mean, as before | 25 | 0 |
| has a reason, and no mean if it has no sample | 12 | 0 |
| has no mean if the hold is over a tenth of its time | 2 | 52 |
| leaves the hold out of its coverage and its mean (kept) | 3 | 22 |

The kept rule needs no threshold, and its mean is true of the time that `coverage` names. The measure's truth also covers the time from the last sample to the death, which no sample shows.

**What no fix can give.** Until its hold runs out, a dead sensor has sent the same as a steady one. So a mean that was given then may change later.

**Cost.** Each outage lowers `coverage` by one hold more. A sound sensor that is silent for longer than its declared hold has no value in that silence.

**Tests.** `test_a_hold_that_has_run_out_gives_no_mean`, `Trend.MeansOfGoodSamplesAreThoseOfAPlainModelInAnyPeriod`.
