# Timing release 0.2

Each pair of builds ran alternately, three times, with no warm-up, on a fresh 32-core AMD EPYC VM that ran nothing else. Both
used the newer build's scripts, with `WEIR_BINARY`. The figures are in [performance](../docs/performance.md).

| Builds | Cores | Script |
|---|---|---|
| fe9868f and a1f6a1c | 0 to 13 | `fleet_local.py --chains 4 --plant-nodes 1 --peer-mbit 112 --patience 300` |
| | 14 to 21 | `cost.py` |
| | 22 to 31 | `small_query.py samples-by-key samples-by-tag --rounds 7`, then `main_job.py --substations 3 --marks 20 --seconds 35` |
| `baseline` (c6a43c8) and f6599f7 | 0 to 23 | `main_job.py --marks 20 --seconds 45` |
| | 24 to 31 | the first part of `ingest.py`, which wrote 27M samples at full speed |

The scripts of a pair ran side by side and shared one disk, so acknowledgements may be slower than on their own. The simulator's fixes
came after a1f6a1c, and only the second pair includes them.

The short main job, of which the manual has only the p99:

| | fe9868f | a1f6a1c |
|---|---|---|
| Lag p50, ms | 52, 51, 50 | 48, 48, 49 |
| Lag p99, ms | 90, 88, 90 | 89, 87, 86 |
| Slowest of 2,000 marks, ms | 144, 152, 140 | 158, 146, 160 |
| Acknowledgement p99, ms | 9.5, 10.3, 10.6 | 9.0, 11.2, 10.9 |
| Plant, CPU-ns a sample | 1,212, 1,237, 1,301 | 1,118, 1,112, 1,098 |
| Office with the queries, CPU-ns a sample | 1,569, 1,584, 1,741 | 1,150, 1,179, 1,121 |
| Largest plant node, MB | 117, 112, 111 | 136, 139, 127 |

A small query took 38 to 39 context switches at fe9868f, and 19 to 20 at a1f6a1c.

## What gave no figure

- **The slow catch-up at fe9868f.** The script failed twice after 159 s, and was stopped once at 185 s. Only the end of its output was kept, so the
  cause is unknown, and may lie in the script. An earlier run on another machine took 93 s; a1f6a1c took 43.8, 44.4 and 43.9 s.
- **`ingest.py` on the quiet machine.** VictoriaMetrics was not installed at the first try. The second allowed a run 38 s, which ended it
  around the plant's first seal. The manual therefore has the busy machine's figures from [plant wake-ups](plant-wake-ups.md).
