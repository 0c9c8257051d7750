# What the fixes of 0.3.0 cost

`bench/main_job.py --seconds 30` ran on f171e56 and f8c9b21, alternately and three times each, alone on 32 cores. Every run ended with equal rows.

| Median (range) | 0.2.0 | 0.3.0 |
|---|---|---|
| Plant, CPU ns a sample | 703 (697 to 799) | 836 (814 to 868) |
| Office with its queries, CPU ns a sample | 566 (565 to 639) | 732 (714 to 740) |
| Acknowledgement, p99 in ms | 13.7 (12.6 to 20.4) | 15.8 (14.1 to 35.0) |
| Lag, p99 in ms | 139 (126 to 140) | 146 (101 to 161) |
| Bytes a sample on one disk: plant, office | 11.9, 3.9 | 13.8, 5.7 |

The fixes were not timed one by one. Each node now decodes the spans that it copies, and sets room aside on its disk, which weighs most in so short a run.
