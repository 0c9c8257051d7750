# What the fixes of 0.3.0 cost

`bench/main_job.py --seconds 30` ran on f171e56 and 5980869, alternately and three times each, alone on 32 cores. Every run ended with equal rows.

| Median (range) | 0.2.0 | 0.3.0 |
|---|---|---|
| Plant, CPU ns a sample | 737 (705 to 741) | 844 (822 to 917) |
| Office with its queries, CPU ns a sample | 578 (552 to 608) | 739 (718 to 784) |
| Acknowledgement, p99 in ms | 13.4 (12.7 to 13.7) | 14.1 (13.5 to 14.2) |
| Lag, p99 in ms | 100 (100 to 128) | 116 (101 to 132) |
| Bytes a sample on one disk: plant, office | 11.9, 3.9 | 13.8, 5.7 |

The fixes were not timed one by one. Each node now decodes the spans that it copies, and sets room aside on its disk, which weighs most in so short a run.
