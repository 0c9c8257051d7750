# Placing replicas where the diodes deliver

## The problem

A diode delivers to one fixed host. If that node holds the chain, a majority costs one copy over the network, and otherwise two. Release 0.1.0
placed each chain on the three emptiest nodes by name, without regard to that. On six nodes it made two fixed triples, so half
of the chains landed on a stranger, and the third node of each triple would have received no second copy.

## The rule

Each node has two loads: chains stored, and streams received in a catch-up of all chains (a diode, or a second copy). The planner takes the first of these
steps that helps:

1. Reorder replicas, which moves no data. It searches for a row of chains that passes one stream from a busy node to an idle one. Swapping
   within a single chain would stop at loads such as 6, 5, 4.
2. Move a replica to the landing node, unless that node already holds its share of such chains. Without that cap, a gateway for all diodes would store everything.
3. Move a replica for the disks' sake, and last for the network's.

`balance_test.cc` runs the real planner, with the diodes spread evenly, in three random orders. It counts the loads as the intake feeds replicas.

| Chains on nodes | Most stored (the least possible) | Most received (the least possible) | Chains landing on a stranger at first | Moves |
|---|---|---|---|---|
| 14 on 6 | 7 (7) | 5 (5) | 7, 8, 10 | 8, 9, 11 |
| 140 on 24 | 18 (18) | 12 (12) | 119, 122, 120 | 121, 124, 124 |
| 140 on 60 | 7 (7) | 5 (5) | 133, 132, 134 | 149, 147, 149 |

With the landing nodes stated, the first placement has the same loads, and nothing moves. The new placements broke the greedy choice of which replica
is read, which had relied on the fixed triples. It is now a matching.

## Failovers

Following the files at once would copy a chain twice for each failover. A fixed wait of days would leave a small, new chain on the wrong node for no reason. So the wait
is the chain's size at 1 MB/s, between 2 minutes and 3 days. The count is kept in memory on the voters. A restart only makes it wait longer.

## Reports and planning in a large office

`bench/idle_office.py` starts 24 nodes with 140 chains and no plants, under TLS. Cores a node, in three alternating runs of 5 s on a busy machine:

| | Median node | Busiest node |
|---|---|---|
| Release 0.1.0 | 0.086, 0.082, 0.098 | 0.85, 0.84, 0.85 |
| Loads counted once a tick, not in each comparison | 0.094, 0.102, 0.095 | 0.116, 0.128, 0.120 |
| Most nodes get one report in four | 0.046, 0.052, 0.046 | 0.082, 0.090, 0.082 |

The directory's leader had been spending most of a core on deciding that nothing needs to move. The rest was the reports: a message and 17 decoded replicas
from each of 23 peers, ten times a second. Now only these get every report: the nodes that choose packets for this one, and a chain's other replicas while any has a gap.
With plants, about ten more peers are of the first kind, so the gain is smaller there; that was not measured. Offices of up to eight nodes are unchanged.
