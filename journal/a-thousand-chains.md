# What a chain costs, with a thousand of them

A site of 1,000 samples a second cost the office 0.02 cores, which is twenty times as much a sample as a large one. The aim was 0.01 cores
and 10 MB for each of 1,000 chains with full repeats. **It is missed.** The threads have gone, but the processor time has hardly moved.

## The runs

`bench/national.py` runs real one-node plants in one process. Here all sites were cut down to 1,000 samples a second in 2,000 series, and no file was lost.
Each row is a single run on 32 cores. A busy machine had a load of 60 to 120, which makes processor time vary by half. Every run that ended had all its rows checked.

| Build | Chains, nodes | Files a second | Machine | Cores a chain | MB | Threads |
|---|---|---|---|---|---|---|
| Pooled lanes, before each chain was solved once; with relays that lost files | 60, 6 | 14 | busy | 0.023 | 24 | 15 |
| Replicas at ease rest; measured while chains moved and compacted | 60, 6 | 14 | busy | 0.039 | 23 | 23 |
| The same build, with `--outage 480 --batch 5s` and `budget.catch_up=2m` | 1,000, 24 | 1 | busy | 0.0055 | 12 | 18 |
| 427ba8fc | 250, 6 | 14 | quiet | 0.021 | 11 | 2.5 |
| 427ba8fc, with `--outage 480` and `budget.catch_up=2m` | 1,000, 24 | 7 | quiet | did not end in 280 s | | |

The last run took about 24 cores on average, plants included. Its output was lost, so I do not know how far it came.
In the others, the budget's catch-up is 20 s, so that a short history fills the link. That closes a seal every 5 s and not every minute, so
they overstate installing and compacting.

## Where it goes

In the first row's profile, 52% came with each file: 25% to take it in, of which the signature was only 4%, and 27% to tell three replicas of it.
Ticks and reports were 20%, small state files 9%, and syncing the rows 2%. I had expected signatures and syncs to lead.
So **the number of files decides**, and one sync for all chains would gain nothing. At 14 files a second, 0.01 cores leave 0.7 ms for each.

## Each change

The shares are of two different profiles, with the new intake between them, so they are rough. None of these changes was timed alone.

| Change | By itself |
|---|---|
| A lane borrows a thread while it has work | A chain had up to twelve threads of its own, and now has none |
| A peer's idle channel keeps no thread | In an office of 24, about 710 of a node's 750 threads were connections and links. Not counted again at that size |
| A replica at ease takes part in every fourth tick, and is reported less often | Ticks and reports from 18% to 7% |
| It saves `complete_through` every 4 s | That lane from 7% to 2.6% |
| A replica hears only of changes to its own record | Each move had made every replica save its heads, which was 10% while chains moved |

## Not built

- **Reports as differences from the last one.** A lost report would need an answer and a resend. Parts that repeat by themselves need neither.
- **A fixed number of threads for all lanes.** A hung disk would take them all.
- **Fewer files from small sites by default.** It is the largest gain left, but at 7 files a second a sample waits up to 144 ms for its file. `link.files_per_hour` does it by hand.

## The question for many machines

One machine cannot carry the fleet's 23.5M samples a second, or even its 14,000 files. So this is open: with 24 office nodes on machines of their own,
and one lost in a catch-up, do the other chains keep a lag p99 of 1 s, and 1,000 readers a p99 of 2 s? The doubt is the loop. In a catch-up
no replica is at ease, so each node ticks 125 of them ten times a second, and decodes 3,000.
