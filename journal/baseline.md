# The baseline

The baseline is **c6a43c8**: the first commit shown to meet all five conditions below
on running processes. Much speed work came before it, since the 10-minute run needed a machine that
was otherwise nearly idle.

| | Condition | Command |
|---|---|---|
| 1 | 14 substations at 150,000 samples/s for 10 min through bad links: equal bit for bit, lag p99 at most 1 s, each node under 2 GB | `bench/main_job.py` |
| 2 | the sender killed in mid-file, and office nodes killed: nothing lost, no read goes backward | `WEIR_FULL_SIZE=1 pytest -n 4 tests/test_main_job.py` |
| 3 | a 5-minute blackhole, with a plant restart in it, heals by itself | the same |
| 4 | a blackhole beyond the budget halts that chain alone | the same |
| 5 | InfluxDB's clients write unmodified; phasor recordings arrive bit for bit | `pytest tests/test_plant_writes.py` |

An earlier attempt, at 3e3fb19, failed conditions 1 and 4. In the fourth, a halted chain showed as
`repairing` for a moment whenever a span beyond its gap arrived; 0158576 fixed that.

## Every run of condition 1

All on one 32-core VM, shared with compilers and other benchmarks. Lag is the worst chain's, from the
204 to the end of the first query that shows the sample.

| Run | Load average | Lag p50 | Lag p99 | Largest office node, with workers | Equal |
|---|---|---|---|---|---|
| 75 s, first working build | 21 to 67 | 90 ms | 12.4 s | 1,717 MB | yes |
| 90 s, sealing on two low-priority lanes a node | 29 to 114 | 534 ms | 15.7 s | 1,766 MB | yes |
| 90 s, seals also staggered, run under `setsid` | 40 to 70 | 67 ms | 177 ms | 1,290 MB | yes |
| 600 s at 3e3fb19, under `setsid` together with conditions 2 to 4 | 46 to 292 | 443 ms | 63.7 s | 2,484 MB (2,194 MB alone) | yes |
| 600 s at c6a43c8, under `setsid` at nice -10 | 24 to 38 | 60 ms | 115 ms | 1,398 MB (739 MB alone) | yes |

**Everyone sealed at once.** In the first run all 14 chains were slow only around second 60. Plants that
start together seal together, and so do their replicas: 84 merges of about a CPU-second each, at the
priority of the live path. The same would follow a regional blackout. Each source now has its own phase,
and a node seals on two low-priority lanes.

**The second run was worse, and the third changed two things**, so staggering cannot be credited alone.
Queries and scans run at nice 10, so every compiler beside them outweighed them. Under `setsid`, Linux
shares the processor between such groups first.

**The first long run failed on lag and on memory.** The job used about 6.4 cores. By the end, 16 busy jobs
shared the machine with no idle time, and its own processes, fault runs included, had averaged 6. Writes
kept their rate with no retry (1.26 billion samples), while reads fell a minute behind. The last run shows that
it was lack of processor, not a cost that grows with history. The weakness stays: an office that is short of
processor starves its queries and its sealing together, and its memory then passes 2 GB.

**Two thirds of an office node's memory was free.** After a catch-up on separate machines, a node sat at
1,387 MB; `malloc_trim` left 486 MB. Nodes now call it every 20 s.

## Lag under bursts, slow ticks and ten times the rate

A p99.9 from five marks a second is one chain's slowest mark, so these runs wrote 10 or 20. More marks do not add
independent trials, though: a burst delays all the marks behind it, and 110 s of 14 chains hold about nine bursts. So the
longest lag is quoted too. It was 1.16 to 1.17 s in all six runs, of both commits, which fits the echo 15 files
later (1.08 s). The p99 moved between 304 and 902 ms with the seed, and says little about the code. Only a burst of over
31 files, one in a thousand, outlasts the echoes and waits for the 10 s carousel.

At 1.5M samples/s one collector wrote only 1.38M on a busy machine, which would have flattered the lag; eight reach the rate.
A first try of 20 s on a busy machine gave a p99 of 263 ms. Its slowest mark was in the first second, when all 400,000 series
are new, as it was in all six quiet runs.

Those runs were of a94b441. At 12685b1, runs about 40% shorter gave a higher p99: 1.78 to 1.87 s for slow ticks, from 1.41 to 1.74,
and 121 to 133 ms at ten times the rate, from 106 to 108. The baseline's rose too (1.65 to 1.85 s from 1.47 to 1.69, and
217 to 251 ms from 166 to 210). In a shorter run, one lost file or the first second is a larger share of the marks.

The meter had reported negative processor time for a run that restarts nodes, since it subtracted the old process's count
from the new one's. No published figure came from such a run.

## Comparisons with the baseline

At 89b4d99, three alternating runs of 70 s differed only in the office's memory (14% less); lag p99 was 109, 124 and 107 ms
against 112, 141 and 107. At 2fd525c and 12685b1 the cost is [clearly lower](release-0.1-figures.md). The first
cannot be compared with those: they write four times the marks, and their queries are part of the office's cost.

The office lost part of its gain between the last two. Its CPU-ns a sample rose by 15%, while the baseline's stayed level:

| | The commit | `baseline`, in turn with it |
|---|---|---|
| 2fd525c | 1,416, 1,300, 1,373 | 1,947, 1,853, 2,034 |
| 12685b1 | 1,619, 1,540, 1,580 | 1,998, 1,916, 1,956 |

The suspect was 0c7c412, which has two other nodes confirm the list of sources for each statement. Four builds then ran at
the same time on a busy machine, so that they shared its noise (`--substations 5 --marks 20 --seconds 35`, seeds 61 to 63):

| | Office, CPU-ns a sample |
|---|---|
| 2fd525c | 1,943, 2,141, 2,091 |
| The parent of 0c7c412 | 2,002, 2,146, 2,065 |
| 0c7c412 | 2,216, 2,398, 2,358 |
| 12685b1 | 2,273, 2,403, 2,393 |

That one commit adds 11 to 14%, of 12 to 17% in all. Each build answered 9,700 to 10,000 queries a run, so it costs 0.6 to 0.8 ms
of processor a statement there. It was not profiled. It stays: without it, a node that missed an enrolment answers without the source.
