# A value lasts for its declared hold

## The problem

A sensor that is silent may be dead, or may send only its changes. `trend` in release 0.3.0 guessed which from the last 32 samples and their
values, and the console guessed again by other rules. Both held dead sensors and gave up live ones. A solar sensor with a deadband
has even gaps on its ramps, so it passed for polled, and its night was left out of the day's mean: 596 in place of 318.

## The choice

A declared `hold` decides. Without one, a steadily polled value lasts for three periods, and any other silence makes the bucket's means NULL.
The values of the samples play no part. The console asks `trend` which of its 600 buckets are covered, and breaks the line in the others.

The undeclared hold is no longer than that of 0.3.0, which took at least three times the same median. So a mean that is given is the one that 0.3.0 gave.

| Option | Why not |
|---|---|
| Three times the median gap, whether or not the gaps are even | A breaker that moved three times in two years would be held for years after it died |
| Make the whole of a long silence unknown, its first three periods too | The last bucket of every loaded file would have no mean, and a bucket would lose its mean as time passed |
| Give the mean over the covered share, as 0.3.0 did for a polled sensor | That is the wrong mean of the solar sensor. Even gaps do not prove polling |
| Judge by a bucket's own samples, which a rollup could keep | The verdict would depend on the step, and a trip among polls would void its bucket |
| Judge the first samples only by the gaps before them | The first bucket of every series would have no mean |

A rollup needs a bucket's longest gap for a declared hold. For an undeclared one it also needs the 31 gaps before the bucket, or can store the verdict.

## Who gets an answer

Ten seeded sensors of each kind, all healthy, over four days. Each cell counts hourly means that are right, wrong and NULL. With a declared hold, the means are those that
the others are compared with, and `trend_test.cc` checks those against a plain model.

| | 0.3.0 | Nothing declared |
|---|---|---|
| Polled | 960, 0, 0 | 960, 0, 0 |
| Polled, with 1% of polls lost | 960, 0, 0 | 959, 0, 1 |
| Polled, with an outage of two hours | 950, 0, 0 | 930, 0, 20 |
| A random walk with a deadband | 960, 0, 0 | 0, 0, 960 |
| Solar power with a deadband | 436, 84, 440 | 332, 0, 628 |
| A breaker | 960, 0, 0 | 0, 0, 960 |
| A setpoint | 960, 0, 0 | 0, 0, 960 |

All 40 daily means of the solar sensors were wrong, and are now NULL. In six public files of valve, flow, solar and substation readings, 55,425 of the 55,439 hourly means that 0.3.0 gave are still given.

## Cost

A polled series of 1.5 million samples takes as long as before, 31 to 66 ms on a busy machine. An uneven one of a million takes 55 ms in place of 44.
Looking ahead for the first gaps of each series with a scan of its own made 20,000 series of two samples take 140 ms in place of 30. The first rows now wait in memory, and that takes 38 ms.
