# A chain that does nothing should cost nothing

On 34 machines a silent chain cost the office 0.007 cores, and a site of 1,000 samples a second 0.0145. The aims were 0.001 and 0.005.
**The first is met with six nodes, and missed with 24. The second is missed.**

## Where it went

`bench/idle_office.py --nodes 6 --chains 300` under `perf`, on release 0.4.1:

| Work | Share | Grows with |
|---|---|---|
| Ticks of replicas, and looking for those that are due | 29% | replicas, and each node's count of all chains |
| Making and sending reports | 25% | replicas times nodes |
| Surveying all chains, for alarms, the lag's history and upgrades | 12% | chains times nodes |
| Receiving reports | 6% | replicas times nodes |
| Ranking the replicas for queries | 5% | nodes |

So more nodes made a chain dearer. Each node decoded every replica's 45 fields every 2.4 s, and looked at every chain twice a second.

## What changed

| Change | Why |
|---|---|
| A replica at ease has a tick each second, or every 5 s if it is silent. Events wake it | It had one in four ticks, whatever its chain did |
| A report has only what has changed since the last one to that node | A silent chain is then in almost none |
| A replica says whether its lag stays or grows, and corrects that | Otherwise a lag needs fresh reports to stay true |
| Alarms, history and ranking look at a chain when it has news | They looked at all, all the time |
| A report's status is bytes that only `office/status` decodes | Decisions had come to read alarm codes. Four now have fields, and the compiler keeps others from beginning |
| A replica gets its peers' progress as messages | It read the node's roster, so it could not leave the node's loop |

These were not timed apart. Single runs, on a machine with a load of 80 to 150, in cores a chain:

| | 0.4.1 | Now |
|---|---|---|
| 300 silent chains on 6 nodes | 0.00153 | 0.00061 |
| 1,000 on 24 | 0.00334 | 0.00145, 0.00146, 0.00138 |
| 60 sites of 1,000 samples a second on 6 (`bench/national.py --cut 0`) | 0.0164 | 0.0141 |

Those chains have never had a file. The 0.007 came from slower machines, so the like figure here is 0.00334.

## Options

| Option | Verdict |
|---|---|
| Each report repeats all changes that the receiver has not acknowledged | Exact, but an answer takes up to 0.8 s, so most changes would go twice |
| **Each report names the one that it follows.** A receiver that lacks that one asks for everything | Nothing goes twice unless a report is lost. Until then its reports vouch for no lag |
| No tick at all for a silent replica | Retention, a gateway's silence and trial reads all go by ticks. Each would need a timer of its own |
| Rest on nodes with few replicas too | At most 50 ns a sample, by the profile, and every figure in a small office's status would be older |

Several parts time a trouble from their last tick without it. After 5 s of rest, the first late file would have raised `behind` at once. So a dormant replica has a tick just before the event that wakes it.

## What stands in the way

**Silent chains.** On two of the 24 nodes, about a third is now trial reads and their witnesses, with their messages. They go when reads no longer need a quorum. Reports between 552 pairs of nodes are about a quarter,
whatever they hold. Looking whether a resting replica has reads to advance takes 9%, the door's list of landing chains 5%, and copying a thousand alarms each second 5%.

**Small sites.** Ticks and reports were only 15% of one. Each of its seven files a second costs about 1.7 ms: 22% of the whole is its upload and check, and 16% telling three replicas, with thread wake-ups throughout.
So 0.005 cores needs two files a second, which breaks the lag's 250 ms, or one message and one wake-up for the files of many chains.

**A full site's steady state** (`bench/cost.py`) was 1,140 CPU-ns a sample, for an aim of 700, and is unchanged. In a profile all ticks of all six nodes came to about 160 ns. The rest is uploads of repeats, live spans and compaction.

## Next

1. With trial reads gone, drop `Replica::rest`'s look at reads, and keep resting replicas in a queue by their due tick.
2. A replica still refers to the node's calls, exchange, roll call and witnesses. Once those are gone, give it an `Environment` of its own, and spread chains over loops if one is still the limit.
3. Three alarm codes of nodes still steer: `access_unsaved`, `cold_shared` and `drain_waits`. Give them fields.
