# Bills without reading every sample

**The problem.** A month's bill judges eleven weeks of each meter. At 1 Hz that took 0.75 CPU-s a meter, and the aim was 2,000 meters in 5 s, with the same totals, flags and reasons.

| Option | Verdict |
|---|---|
| Keep the thinned readings in the rollups | Not built. Two a minute are about a tenth of a meter's raw bytes, they depend on the query's scale and tolerance, and judging them is itself a fifth of the time |
| Keep each week's verdict | Not built. It depends on the catalog, the arguments, and six other weeks |
| **Keep bounds, and prove that judging would find nothing** | Chosen. It costs 5 bytes a quarter hour, and a meter that fails the proof is judged as before |

The proof needs a lower bound on the meter's peak, and so must know steps that thinning surely keeps: those from one minute into the next, and whole minutes without a leap.
Hitches cannot be bounded cheaply, but lag for only 64 changes. So the hour before each edge is read raw, through the real finder.

The risk is a second statement of the billing rules. A seeded test judges every meter that was shown to be calm: 15,288 proofs in 160,000 bills, and none wrong.
With the margin or the lag made too small, it fails within 25 seeds. Its meters are troubled on purpose, so only a tenth are calm.

The proof also runs over raw rows. In CPU-s on a busy machine, with equal answers (`bench/aged.py --years 0.25 --meters N`):

| | 0.3.0 | Raw rows | Rollups |
|---|---|---|---|
| 20 meters at 1 Hz, one of them with stray zeros | 14.9 | 3.5 | 0.56, most of it for that one |
| 2,000 meters every 15 minutes, in 257 files | 7.4 | 1.1 | the same |
| The same in 2,055 files | 10.9 | 5.0 | the same |

In the last case a meter has four rows in each file, and the time goes to the scan. A meter that is not calm is now read twice, unless it has rollups.
