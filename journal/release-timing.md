# Timing release 0.2

Each pair of builds ran alternately, three times, with no warm-up, on a fresh 32-core AMD EPYC VM that ran nothing else. Both
used the newer build's scripts, with `WEIR_BINARY`. The figures are in [performance](../docs/reference/performance.md).

| Builds | Cores | Script |
|---|---|---|
| fe9868f and 90c00cb | 0 to 9 | `fleet_local.py --chains 4 --plant-nodes 1 --peer-mbit 112 --patience 300`, stopped after 250 s |
| | 10 to 17 | `cost.py`, then `ingest.py --cases mixed --no-influx --repeats 1 --request-kb 300 --connections 8` |
| | 18 to 25 | the same `ingest.py` with `--request-kb 30 --connections 2 8` |
| | 26 to 31 | `small_query.py samples-by-key samples-by-tag --rounds 7`, then `failover.py --rounds 3` |
| | all, afterward and alone | `main_job.py --substations 3 --marks 20 --seconds 25` |
| `baseline` (c6a43c8) and 328a9e3 | all, alone | `main_job.py --marks 20 --seconds 45` |
| fe9868f and bf7ec50 | 16 to 31 | `ingest.py --cases peak --repeats 1` |
| | 0 to 7 | `cost.py --seconds 20`, which warmed up beside that, and was measured alone |

`ingest.py` needs Debian's `victoria-metrics`, and over a minute for each case, since it waits for the plant's seal. Stored sizes are Weir's
column of `size.py`, and `span_bench`, at 5f7fbcf.

## Neighbours change the figures

The first four rows ran side by side on one disk. Separate cores did not keep them apart, and the neighbours' load differs with the build:

- VictoriaMetrics is the same program in both runs of a pair, yet it was 7 to 24% worse beside the newer build, in all nine pairs. The manual gives the ratios both ways.
- A small query by key cost fe9868f 2.44 to 2.52 CPU-ms here, and 1.84 to 1.96 in an earlier timing with fewer neighbours. Pair by pair, the ratios
  are 0.47, 0.55 and 0.44 by key, and 0.51, 0.49 and 0.43 by tag. [A busy machine](small-query-cost.md) gave 0.52 to 0.58. So the half is met with no margin.
- `cost.py` changed least. Beside the others, the plant cost 1,618, 1,474 and 1,408 ns against 2,026, 2,091 and 2,236, and the office 765, 696 and 667 against
  1,606, 1,684 and 1,753. The manual has the runs alone. The plant's ratio is 0.70 and 0.67, where [a busy machine](plant-rounds.md) gave 0.56 to 0.61.
- Acknowledgement p99 in `cost.py` was 17.7, 14.5 and 19.7 ms, against fe9868f's 11.6, 15.1 and 18.4. Alone it was 13.0, 17.9 and 13.6, against 12.6, 14.0 and 13.3.

| M samples a CPU-second | 90c00cb | VictoriaMetrics in those runs | fe9868f | VictoriaMetrics in those runs |
|---|---|---|---|---|
| 2,000 lines, 8 connections | 2.15, 2.36, 2.75 | 0.55, 0.63, 0.70 | 1.80, 2.03, 2.04 | 0.68, 0.77, 0.86 |
| 200 lines, 8 connections | 1.18, 1.16, 1.15 | 0.69, 0.65, 0.77 | 0.78, 0.87, 0.86 | 0.77, 0.81, 0.85 |
| 200 lines, 2 connections | 0.80, 0.84, 0.91 | 0.47, 0.53, 0.63 | 0.53, 0.51, 0.50 | 0.59, 0.70, 0.68 |

[A busy machine](ingest-speed.md) had given twice VictoriaMetrics at 200 lines on 8 connections. That did not hold here.

The peak was 13.7, 12.6 and 13.2M samples/s, against fe9868f's 11.5, 10.6 and 9.9.

## What got worse

| The short main job | fe9868f | 90c00cb |
|---|---|---|
| Acknowledgement p50, ms | 3.6, 3.7, 3.4 | 3.1, 3.7, 2.9 |
| Acknowledgement p99, ms | 10.9, 9.6, 8.9 | 10.4, 12.3, 11.4 |
| Lag p99, ms | 86, 88, 88 | 86, 90, 87 |
| Slowest of 1,500 marks, ms | 128, 118, 125 | 123, 155, 133 |
| Plant, CPU-ns a sample | 1,249, 1,291, 1,235 | 845, 967, 814 |
| Office with the queries, CPU-ns a sample | 1,569, 1,663, 1,576 | 1,022, 1,138, 970 |
| Largest plant node, MB | 87, 90, 86 | 102, 102, 98 |

At 200 lines on 8 connections, the median acknowledgement rose from 2.9 to 3.4 ms to between 3.9 and 4.5, and the rate fell with it. One guess for both is
[the third node's batches](plant-rounds.md): a commit now waits for one given follower, where it took the faster of two. That was not tested.

After 45 s of the main job, one copy at the office took 4.4 bytes a sample with its log, and 3.1 in the baseline. The cause was not looked into.

## The slow catch-up at fe9868f

It gave no figure. Two runs were still waiting for their chains after 250 s. The third failed after 168 s, because a row written to s01 had not reached the
office in 60 s. Two earlier runs had failed after 159 s, with their error not kept. One run on another machine had taken 93 s. With one small chain,
which the ports can carry, the same script passes at fe9868f.

## Earlier timings

The same method at a1f6a1c, before the work on [bytes](byte-cost.md), [rounds](plant-rounds.md) and [the office](office-cost.md), gave medians of 1,785 CPU-ns a sample
at the plant and 1,248 at the office, against fe9868f's 2,064 and 1,592. With slow ports, the last chain then took 44 s and the last third copy 87 s. Feeding
lagging replicas solved shards made three chains faster, and [one slower](time-left.md).
