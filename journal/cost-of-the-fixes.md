# What the fixes of 0.3.0 cost

`bench/main_job.py --seconds 30` ran on f171e56 and 1a2d087, alternately and three times each, alone on 32 cores. Every run ended with equal rows.

| Median (range) | 0.2.0 | 0.3.0 |
|---|---|---|
| Plant, CPU ns a sample | 720 (643 to 734) | 844 (828 to 920) |
| Office with its queries, CPU ns a sample | 590 (534 to 603) | 732 (708 to 820) |
| Acknowledgement, p99 in ms | 12.6 (12.0 to 13.9) | 12.9 (12.8 to 15.6) |
| Lag, p99 in ms | 116 (116 to 119) | 111 (106 to 135) |
| Bytes a sample on one disk: plant, office | 11.9, 3.9 | 13.8, 5.7 |

The fixes were not timed one by one. Each node now decodes the spans that it copies, and sets room aside on its disk, which weighs most in so short a run.
