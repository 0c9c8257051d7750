# Timing release 0.4

84efd57e and 1b5ef562 (release 0.3) ran in turn on a fresh 32-core AMD EPYC VM, with no warm-up. Both used the newer scripts, with `WEIR_BINARY`.
Their figures are in the performance page at 4d5cd1a4, and [today's page](release-0.4-figures.md) has those of [the last timing](#the-last-timing). Every check of rows and answers passed.

| Script | Runs | Beside it |
|---|---|---|
| `cost.py`, `ingest.py` at two sizes, `small_query.py` | three of each build | each other, on 8 cores each |
| `load.py` | three of each build | nothing |
| `analysis.py` | one of each build, with three timings | nothing |
| `gateway.py` on a full gigabit | three of 84efd57e | nothing |
| `follow.py` | two of 84efd57e | nothing |
| `formats.py`, `udp.py` | one of 84efd57e | nothing |

Stored sizes are Weir's column of `size.py` at 84efd57e. UDP carried 880 Mbit/s and udpcast 603, both within the earlier runs' ranges.

## A later build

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

## The last timing

d0b97190 and 1b5ef562 ran on two more fresh VMs. In no run of the page's tables did the host withhold over 0.5% of the processors' time.

| Script | Runs | Beside it, on other cores |
|---|---|---|
| `main_job.py`, also at c6a43c8 | three of each build, in turn | nothing |
| `load.py`, and `users.py` in three ways | the same | each other |
| `ingest.py` at two sizes, `analysis.py`, `small_query.py` | the same | each other |
| `cost.py` | three of each build, all at once | `faults.py` for 94 s, and then `aged.py` with ten years for 240 s |

A busy machine ran the other cases of `aged.py`, `sensors.py`, `few_files.py`, `link_pacing` and the sizes, once each at 06eea996. Sizes and the sensors' answers were unchanged.

- 504 users got 2,875 to 3,416 answers a second, where one earlier run on an otherwise idle VM gave 3,659. We did not tell the neighbours' effect from the code's.
- A query by tag costs 1.21 CPU-ms against 0.87, though the two builds were level in the first timing. At 4d5cd1a4 it was 1.33 against 1.05. The cause was not traced.

## What keeps acknowledgements from a p99 of 10 ms

We had blamed the one disk that all nodes share. That was mostly wrong. These are runs of the main job at d0b97190:

| | p50, ms | p99, ms |
|---|---|---|
| As published, three runs | 3.6 to 4.1 | 13.2 to 14.4 |
| A bare append and sync on that disk meanwhile | 0.7 to 0.9 | 2.1 to 3.3 |
| `--dir /dev/shm`, once | 2.9 | 11.4 |
| `--seconds 120`, once | 3.6 | 10.1 |
| `--collectors 4`, once | 2.8 | 8.9 |

The disk explains about 2 ms. The size of a request explains more, since four collectors each send a quarter of it. They cost the plant 1,488 ns a sample in place of 987.
A run of 30 s also has only 600 requests for each plant, so its p99 is about the sixth slowest of the worst plant. We guess that the first ones, which name new series, are among those.
The time within one request was not split further.

## Not timed again

`follow.py` and `formats.py` are from 84efd57e, and the thin WAN and UDP from 0333b243. The fault table and the size of merged rollups are also from earlier builds.

`queries.py`, `awkward_queries.py`, `query_kinds.py` and the peak of `ingest.py` were not run, so their older figures have left the page.
They are in that page at 1b5ef562.
