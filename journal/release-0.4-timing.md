# Timing release 0.4

84efd57e and 1b5ef562 (release 0.3) ran in turn on a fresh 32-core AMD EPYC VM, with no warm-up. Both used the newer scripts, with `WEIR_BINARY`.
The figures and commands are in [performance](../docs/reference/performance.md). Every check of rows and answers passed.

| Script | Runs | Beside it |
|---|---|---|
| `cost.py`, `ingest.py` at two sizes, `small_query.py` | three of each build | each other, on 8 cores each |
| `load.py` | three of each build | nothing |
| `analysis.py` | one of each build, with three timings | nothing |
| `gateway.py` on a full gigabit | three of 84efd57e | nothing |
| `follow.py` | two of 84efd57e | nothing |
| `formats.py`, `udp.py` | one of 84efd57e | nothing |

Stored sizes are Weir's column of `size.py` at 84efd57e. UDP carried 880 Mbit/s and udpcast 603, both within the earlier runs' ranges.

## The finished code

On a second such VM, `main_job.py` ran three times in turn at 0c853311 and 1b5ef562. It was not run against c6a43c8. In 0c853311's first and worst run,
the VM's processors waited 20 s for the host, and in each of the other build's under 2 s.

`outage.py` ran once at 0c853311 for 14 chains (88.1 s), and once for one chain on a full gigabit (93.0 s). In the latter, the printed forecasts from the 13th to the 83rd second
put the end at 85 to 87 s. So the extra 6 s seem to lie at the very end. Their cause was not traced. Both runs showed the alarm `retention_unconfirmed`.

## A machine whose host was busy

The main job ran in turn at c6a43c8, 1b5ef562 and 4d5cd1a4. In the second and third rounds the VM's host withheld 30 to 45% of its processors' time.
A probe appended 4 kB to a file on the nodes' disk every 50 ms, and synced it. All rows were equal.

| Three rounds | c6a43c8 | 1b5ef562 | 4d5cd1a4 |
|---|---|---|---|
| Lag p99, ms | 113, 142, 614 | 108, 660, 689 | 110, 396, 521 |
| Acknowledgement p99, ms | 13.8, 42, 117 | 11.9, 126, 110 | 13.4, 114, 110 |
| The probe's p99, ms | 3.2, 23, 53 | 3.0, 54, 45 | 1.9, 55, 57 |
| Plant, CPU-ns a sample | 1,407, 1,864, 2,271 | 868, 1,710, 1,616 | 951, 1,766, 1,833 |
| Office | 1,799, 2,087, 2,241 | 955, 1,537, 1,472 | 1,163, 1,614, 1,646 |

## Odd runs

- The office's cost in `cost.py` was 858, 1,622 and 1,200 ns, against a steady 786 to 859. Runs of 20 s catch [all, part or none of a compaction](cost-of-a-sample.md#a-whole-round-of-compaction).
- In the second run of `follow.py`, the VM's processors waited 1,225 s for the host in 148 s. The office stayed within 0.34 s of the plants, but the follower fell up to 85 s behind. It was not profiled.
- `gateway.py` printed 1.07, 3.29 and 1.08 bytes sent for each byte stored while current. It sent 2.9 Mbit/s in all three, so the divisor, one seal's growth of the cache, is what varied.

## Not timed again

The page's other figures are from earlier builds of this release: 14 chains at a6854a1d and, on full links, 6daecbb6; one chain's 8 hours at 72d8c31f and its parent;
the thin WAN and UDP at 0333b243. So are the sweeps in virtual time, the crowds, the years of history, the sensors and the faults.

`queries.py`, `awkward_queries.py`, `query_kinds.py` and the peak of `ingest.py` were not run, so their older figures have left the page.
They are in that page at 1b5ef562.
