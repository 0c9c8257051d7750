# Settling: each file is made once, and most blocks are only copied

After a catch-up, the office compacted and summed up the backlog for 82 CPU-s a GB, which was five times the catch-up's own work. The aim was 40.
A rebuilt or restored node also had to make all its rollups again, which by estimate takes six days for 100 TB.

## Where the time went

`settle_bench` on 64 seals of the demo at 100,000 samples/s, on a busy machine, in CPU-ns a row:

| Step | Each | Times, before | Times, now |
|---|---|---|---|
| Merging | 28 to 35 | 1 | 1, at 0.6 of that |
| Decoding the merger, to check it | 8.8 | 3 | 2 |
| Checking only its bytes | 0.2 | 0 | 1 |
| The rollup | 10.6 | 3 | 1 |

So by themselves, the shared rollup gains 21 ns, the third replica's lighter check 9, and copied blocks 13, of about 98 with the copying.

`bench/settling.py --rate 100000` times the whole of it. These are three alternating runs on a quiet machine, with all 444M rows checked:

| | 05adaac0 | 2c8e8605 |
|---|---|---|
| CPU-s a GB | 61.0, 54.8, 59.5 | **33.2, 35.1, 37.2** |
| Settled after, s | 26 to 28 | 21 to 23 |
| An emptied node has its rollup after its files, s | 8.2 to 8.8 | 1.1 to 1.2 |
| Stored, of the backlog's bytes | 99.0 to 99.3% | 100.3 to 100.5% |

So the aim is met on this machine. The 82 were measured on a slower one, where the same ratio would give 48. Under a load of 40 to 130, this one gave 74 and 63 before, and 36 and 43 now.

## The merge

The profile was flat: no function had over 9%, and the codec is vectorized already.

| Option | Time, against the old merge run beside it | Verdict |
|---|---|---|
| Append long stretches of one input without sorting them, and find quarter hours by bisection | 0.9 to 1.1 | I had blamed the 24% in copying and sorting, and the copies only moved |
| Decode each block only when its turn comes, into one warm buffer | 0.94 | Kept, since the next needs it |
| **Copy a block's values and summary, and code only its times and ticks again** | 0.61 | Kept. It took 68% of the rows |
| Copy the ticks too | not built | They are predicted from the span's own table, which differs at each seal's edges. They are 15% of what is left |

A copied block's rows are not hashed. That loses nothing, since the merger is decoded in full afterward, and its header has the sum of the inputs' checksums.
If that check fails, the inputs are decoded too, so that a bad input is not blamed on this node's memory.

Copying leaves a 50 Hz series in blocks of a minute, which costs 1.4% of the bytes. Over ten years that would be worth far more than the processor time.
So blocks under 4,096 rows are copied only in a merge of over 16 files, which is a backlog. The steady state still joins minutes, and copies from there on.
Queries of all series over 45 minutes cost the same within the noise.

## Who checks

A file must be decoded on a second machine, since [one processor can make opposite mistakes](bugs/plant/only-the-maker-decoded-a-span.md). A third decoding adds nothing to a check of the same bytes.
So the replicas stand in a line, and a file passes down it with a flag that says that two nodes have decoded it. The flag is only in memory, and without it the third decodes too.
Before, both other replicas merged if the first was down. Now the second does, for both.

Letting only the second node decode would save 9 ns more. The maker would have to lend a draft and wait for a verdict, and would no longer find its own bad memory. I did not build it.

## Rollups

A copied rollup is decoded in full and compared with its own index. It is not compared with the rows, which would cost as much as making it.
So a maker with bad memory now gives all three replicas its wrong rollup, as it already did through the cold store. Before, one answer in three came from it.

A replica asks for the names that it lacks, largest first, and does not wait for a catch-up to end. An emptied node had its rollup 1.1 s after its files.
Backups keep rollups too. They leave out stubs, since a restored office finds those in the cold store. Reads do not yet prefer a replica that has rollups.

## The steady state

`bench/cost.py`, old and new side by side at a load of 40 to 130: the office went from 1,123 to 1,026 CPU-ns a sample. That misses the target of 700.
In a profile between two compactions, connections took 35% and the loop 32%, mostly for uploads and reports. Checking and journalling live spans took 13%. So the store cannot close that gap.
