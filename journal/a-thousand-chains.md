# What a chain costs, with a thousand of them

A site of 1,000 samples a second cost the office 0.02 cores, which is twenty times as much a sample as a large one. The aim was 0.01 cores
and 10 MB for each of 1,000 chains with full repeats. The first changes took the threads away, but hardly moved the processor time. [The later ones](#fewer-and-cheaper-files) did.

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

## Fewer and cheaper files

With 60 small chains on a busy machine, a chain went from 0.026 to 0.014 cores. These changes were not timed apart, and the later run also has seals of a minute and not of 16 s.

| Change | Why | Its price |
|---|---|---|
| A link under 4 Mbit/s gets 7 files a second by default, and not 14 | A file cost the office about 1.2 ms, however small | A sample waits up to 144 ms for its file |
| A file of up to 64 KiB is checked on the loop | It woke two more threads than that work was worth | The loop has 0.1 ms more for each |
| A door sends its heads at most every 25 ms | One message then has several | Up to 25 ms of lag, with over 16 chains |
| A head's boundaries lie in a B-tree | Building and copying their sets was about 4% | |
| A replica at ease saves its heads each minute, and not each 5 s | Making files was 5% | |

## Why a thousand did not start

With 1,000 chains and 24 nodes, the office took all 32 cores and had not come up after 300 s. I had blamed the files. A profile of an office with no plants at all showed two other causes.

- Each new chain was admitted by a change of the directory of its own, and each change costs every node time for each chain. One change now admits all that are ready.
- A replica that was silent, or lagged by a second, went to all nodes in every report. So an overloaded office added to its own load. Such a replica now stays at ease,
  and one that is at work is told often only to the nodes that act on it.

One disk cannot stand in for 24. With 200 chains on a shared one, 1,250 threads waited for it, and no chain caught up. So the large runs keep their data in memory, and leave out the cost of syncs.

## Not built

- **Reports as differences from the last one.** A lost report would need an answer and a resend. Parts that repeat by themselves need neither.
- **A fixed number of threads for all lanes.** A hung disk would take them all.

## The question for many machines

One machine cannot carry the fleet's 23.5M samples a second, or even its 14,000 files. So this is open: with 24 office nodes on machines of their own,
and one lost in a catch-up, do the other chains keep a lag p99 of 1 s, and 1,000 readers a p99 of 2 s? The doubt is the loop. In a catch-up
no replica is at ease, so each node ticks 125 of them ten times a second, and decodes 3,000.
The smallest cluster that answers it has the 24 office machines, and ten that each run a hundred plants and a hundred readers (`bench/national_apart.py`).

## The whole fleet on one machine

One run of 8e282afb, `bench/national.py --outage 240 --settle 10 --seconds 10 --lose-node 60`, with its data in memory. All 1,000 chains were live after 86 s, at 9,010 files a second.
A chain cost 0.0145 cores and 13.1 MB, so **the aim is missed**, though 300 of the sites are not small. A query over all took 86 ms, or 251 ms if each had the series.
The plants took 11 of the 32 cores. With 1,000 readers the machine was full: 40 queries a second ended, 2,955 failed, and the lag's p99 was 46 s. I did not trace that.
The run was cut off before it had judged the lost node, or checked the rows. It also counted a wrong answer like a refused one.
With the two told apart, 60 chains and 3,000 readers on four busy cores gave 5,061 failures, no wrong answer, and a lag p99 of 31 s. No chain halted when a node was lost, and all rows were equal.

## Do readers starve the chains?

That lag was timed by queries, so it included their wait for a SQL worker. The run now also reads the lag in the status.
Both rows are `bench/national.py --chains 60 --office 6 --cut 0 --readers 3000` on four cores, at 84efd57e. The readers ask for 600 queries a second.

| The rest of the machine | Queries a second | Lag p99 in the status: in the outage, and with a node lost | Lag p99 by query |
|---|---|---|---|
| Fairly quiet | 247, then 317 | 0.46 s, 0.91 s | 8.9 s, 10.5 s |
| Busy, on the same cores too | 66, and one crowd got no answer | 14 s, 77 s | 51 to 52 s |

In the quiet run 339 queries failed, none was wrong, no chain halted, and all rows were equal. So at twice the load that the office can answer, the readers wait and the chains do not.
In the busy run the chains did fall behind, the two phases overlapped, and the rows were not checked. I did not separate the readers' part in that from the other programs'.
Workers already run at nice 10, and took 0.6 cores. Connection threads took 1.1 at the node's own priority, since short scans run there. I changed neither.

## The whole fleet on 34 machines

`bench/national_apart.py` with `--cut 1 --mbit 200 --batch 250ms --outage 240` offered the full 23.5M samples a second to 24 office nodes, at 2cfc7eb2.
Each virtual machine had eight cores. Its network ran through a tunnel on those cores, and up to 41% of its time was stolen.

| One office node | Cores | Memory, GB | Its loop |
|---|---|---|---|
| Near the end of the first catch-up, in one run | 1.7 to 2.8 | 1.2 to 2.6 | about 80% busy, on the two that I read |
| With all chains live, in the next run | 0.8 to 1.9, mean 1.2 | 1.3 to 2.6 | 20 to 77% |
| With all plants stopped | 0.2 to 0.5, mean 0.3 | 1.0 to 2.3 | 13 to 33% |

All 1,000 chains were live 124 s after the plants started, each with 240 s of history. The large sites had stated 32.5 s.
The loop is the nearest limit, so more cores would not help. On the one node profiled, a third of its time was in `malloc` and `free`.
A silent chain costs 0.007 cores, which leaves little of the aim of 0.01. Two thirds of the loop's time is then the office's tick, and a sixth is the watch for alarms.

Three runs ended before the readers began.
In the first, the made-up plants passed the limit on one write. In the next two, on each of the ten plant machines, some site's first probe was not shown within 30 s, and the script gave up.
I blamed the unfinished catch-up, which was wrong: the third run had all chains live, and failed alike.
The cause was the benchmark's. A site's history and its live load have different series, so a site of 500,000 reaches `plant.series_max`, and each machine has one such site.
The plant then refuses the probe's new series, which `weir_plants` does not report. A smaller site at a lower limit showed just that. With the limit raised, every probe showed.
I should have tried a hundred sites at full size before I took the machines.

### With readers, and a node lost

The fourth run answered the question: **the office carries the fleet's samples, and not its readers.** All 1,000 chains were live after 99 s.
Then a single reader's query for one series of each chain timed out. That ended the script on one machine, with its hundred plants, so the rest ran with 900 live sites and 900 readers.
One query in ten named no source. The ranges are over the nine machines, or the office's nodes.

| | While a tenth of the diodes were cut | In their catch-up, with an office node lost | Aim |
|---|---|---|---|
| A reader's median wait | 10 s | 10 s | |
| A reader's p99 | 18 to 20 s | 10 to 19 s | 2 s |
| Refused queries, for each hundred readers in a minute | 315 to 333 | 352 to 383, which is nearly all | none |
| Cores of an office node | 2.0 to 2.9 | 2.5 to 3.0 | |
| Its memory without the workers, GB | 2.1 to 3.3 | 2.6 to 4.1 | |

A probe showed after 0.7 to 1.5 s at the median, and 43 to 56 s at p99, for an aim of 1 s. Probes wait for the same SQL workers, so the chains' own lag is not known.
No answer was wrong, and all 8.97 billion samples of those 900 sites were equal at the end, so none of their chains had halted.

Most refusals said that all 16 SQL workers were busy, and the others that the node reached too few peers. The processors were not the limit, at three cores of eight.
With the large sites cut to a fiftieth, a query over all chains takes 86 to 251 ms. So my guess is that each worker fetches the names of all chains, which here are some 20 million. I did not trace it.

For this fleet, `weir plan`'s rule gives about 12 cores and 9.4 GB a node. That is more than was used, but the readers were not served, so the rule stays.

### The second question for many machines

The guess about names does not explain that run. With 200 chains and their full four million series on one machine, the fleet's own queries took 8 to 32 ms, and fetched no other names.
Both of the fleet's refusals, and queries of 40 s, came back only when the nodes' loops had no processor time to spare. But 24 nodes on shared cores starve for another reason than 24 machines do.
So this is open: what holds a statement up on 24 machines that have idle cores? The smallest cluster that answers it has those 24 with four cores each, and the ten with plants.

### The answer: a slow office gave itself more work

On those 176 cores, every node's loop stayed at 100% even when nobody read. Each replica tries a read every few seconds, to compare its history with its peers', and each read needs a witness.
A read that had waited 2 ms asked more witnesses, up to all 22, and new trials began beside the slow ones. So once answers were slow, they stayed slow.
Those rules suit one silent node among quick ones. I had not asked what they do when all are slow.

With [limits on both](../docs/internals/office.md), all 1,000 chains were live, and a query over all took 0.3 to 1.1 s. Nodes of four cores were too small for 1,000 readers.
The limits were not timed apart. The output of those runs was lost, so these figures are from a summary.

### The third question for many machines

Do 24 nodes of eight cores now serve 1,000 readers with a p99 of 2 s, and keep a lag p99 of 1 s, when one is lost in a catch-up?
One machine is full before the readers begin, and four cores a node were too few. So the smallest cluster has 34 machines of eight cores.

### The answer: the readers are served, but too slowly with a node lost

[Performance](release-0.4-figures.md#a-thousand-sites) has the two runs, which had d45c30a3 and 107c40f6. While all nodes were up, no query failed, where thousands had before, and a reader's median fell from 10 s to about 40 ms.

In the first run, the host withheld over half of one node's time. Of 230 refusals that were printed, 202 named that node, and 27 said that all workers were busy.
A query over all chains needs those that the slow node shared with the dead one. So that run had two faults, and I ran it again with that machine replaced.

The second run refused nothing, but its p99 was 7.3 to 8.1 s. I had expected the loop to be the limit. It was 32 to 66% busy over that minute.
My guess is that a query over all waits for the slowest of the chains that are catching up, for up to 3 s at each replica. The readers do not time the two kinds of query apart, so that is not shown.
In that run's first catch-up, of all 1,000 chains at once, 80 also raised `chain_unreadable`, all within 20 s. That was [traced later](bugs/office/reads-failed-while-many-chains-caught-up.md).

| Option | Verdict |
|---|---|
| At most two reads of a chain at once, for all statements | Dropped on reading it again. A plant's read that is lost with its leader can last 4 s, and two would have held up every query there. Only statements over many sources have the limit |
| No trial beside a slow one, in every office | Only in those with witnesses, where the pile-up was seen. In an office of three, it changed the course of `OnASlowNetworkTheSecondReplicaStaysAndGetsEachByteOnce`, which then failed. That test fails for 4 of 12 seeds without the limit, and 5 with it: the second replica also copies a span that it is being sent. That waste is still there |
| A short statement that waits for its survey gives up its worker | Not built. It would keep one unreadable chain from refusing queries of the others |

The change also gave the simulator's seeds new courses, and one found [a read that went back](bugs/office/a-read-went-back-after-a-move-to-its-witness.md).
