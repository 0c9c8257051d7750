# The end of a catch-up

## The problem

At full size, solving ended after 85 to 86 s, but chains were current only after 94, 101 and 102 s (half, 90%, the last). The aim is 90.
We first took the 4 to 5 s after "99% has left the gateway" for a fixed delay, and blamed the rest on third copies. Each was only a part of the truth.

## The limit of that office

Two replicas of each of 14 chains must have the whole backlog, and the office had 21 machines. So at least seven of them must take two whole backlogs.
Such a node ends no sooner than any time, plus twice what is then unsolved over the rate of its port. With half unsolved at 65 s and 280 MB/s, that is 99 s.
Six servers with 10 Gbit/s would take five backlogs each, and end at 86 s. So the 21 small machines are harsher than the six that they stand for.

Those machines took 435 MB/s of bare TCP as a median, and 235 while they sent as much. So what a node sends costs it intake. In the second run at full size, the nodes that two chains waited for moved 500 to 580 MB/s in the rush, in and out together.

## Showing it on one machine

- `transfer_model` now follows the solving that was measured, and its small machines have one rate for both ways. With the rules of the first run it gave 94 to 95, 98 to 101 and 100 to 101 s in three seeds, beside the measured 94, 101 and 102.
- `bench/fleet_alone.py` runs the real programs in network namespaces, with rates, links and ports at a 20th. Two chains into three nodes were solved as at full size, and current after 109 and 113 s. One node's port was full from 60 s to 107. This kernel cannot delay packets, so round trips stay short.

## Live spans waited for the last sealed one

A gateway held a chain's live spans back behind any backlog that lasted 5 s, to spare a thin WAN. Up to a thousand puts then followed the last sealed span. At full size that took 1.5 to 3 s of each chain.
They now go ahead in a backlog's last 15 s, if they take under a 32nd of the WAN. On one machine the two chains were then current after 106 and 110 s, each within a second or two of its last sealed span. That is one run each.

Letting them go whenever little is left would fail on a WAN of under twice the live data: each would cross twice, and the backlog would never end.

## Third copies

Seconds in the model, with 21 machines of which four are slow. Each row is the mean of six seeds, and all let a third copy use eight connections on a free port.

| A third copy | Half | 90% | The last | Third copies |
|---|---|---|---|---|
| gets only the connections that needed pieces leave | 95.4 | 101.1 | 104.5 | 118 |
| waits while its node or the holder is behind | 94.1 | 100.8 | 102.8 | 127 |
| **both** | **93.9** | **97.8** | **99.8** | **124** |
| both, but an idle node may still overtake | 94.6 | 99.0 | 100.8 | 122 |

Seeds differ by up to 8 s in the last chain. The rule before, with two connections to each holder, gave 100.4 s for the last in three other seeds. So for the last chain the gain is not proved, and for the 90% it is about 1.5 s.
With six large nodes, in one seed, the last chain went from 104 s to 95, and the third copies from 199 to 116.

| Wrong guess | What happened |
|---|---|
| A slow node should finish one third copy before it begins another, and so overtake a peer | No gain. The fastest of three nodes already ends up with two chains, by itself |
| A replica should count as third only once it lags by 8 or 20 spans | No gain, and the later the worse |
| 28 machines would end the doubling | 100 s. The nodes that still have two replicas shared their chains with each other, in the model's placement |

## What could gain more

These are in `transfer_model` only.

| Design | Half | 90% | The last | Why it is not built |
|---|---|---|---|---|
| Today's, with a gateway that sends 435 MB/s | 93.6 | 97.3 | 98.4 | |
| Of two replicas, only the less busy one is the door | 99.5 | 106.3 | 110.2 | It is worse |
| The gateway also sends parts of the second copy | 90.9 | 93.6 | 95.7 | Spans would cross a WAN up to twice, and each replica would have to check the plant's proof |
| The gateway's cache counts as the second copy (one seed) | 89.8 | 91.0 | 91.7 | A chain would be readable at one replica only |

None reaches 90 s while solving ends at 85 to 87. A further one is untried: show a chain once one replica has all of it, and each span is on a second one. The second copies could then spread over two nodes, but a read needs two whole replicas today.
