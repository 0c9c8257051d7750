# What the fixes of 0.3.0 cost

`bench/main_job.py --seconds 30` ran on f171e56 and f721dc9, alternately and three times each, alone on 32 cores. Every run ended with equal rows.

| Median (range) | 0.2.0 | 0.3.0 |
|---|---|---|
| Plant, CPU ns a sample | 708 (673 to 733) | 812 (782 to 817) |
| Office with its queries, CPU ns a sample | 564 (547 to 582) | 681 (661 to 688) |
| Acknowledgement, p99 in ms | 12.1 (12.1 to 12.7) | 13.0 (12.6 to 14.1) |
| Lag, p99 in ms | 125 (97 to 148) | 99 (94 to 106) |
| Bytes a sample on one disk: plant, office | 11.9, 3.9 | 13.8, 5.7 |

The fixes were not timed one by one. Each node now decodes the spans that it copies, and sets room aside on its disk, which weighs most in so short a run.
