# Zones

A drill of release 0.4.1 pinned each chain to three racks by hand. It survived each rack at first. But after one node had been away for 35 s, three chains had two copies in one
rack, and losing either of two racks stopped chains. Pins are read only at enrolment, and no move knew of racks.

## Where a node's zone comes from

| Option | Verdict |
|---|---|
| An argument of `weir node add` | The founders have no such command, and a machine that moves to another rack would need one |
| Only `node.zone`, which the leader copies from the node's reports into the directory | Right for a running office. But a new one places its chains before anyone has reported, and would then move most of them |
| **That, and `peers.NAME.zone` for the first placement** | `weir init` writes both. The node's own word always wins |

## When a zone cannot be had

With three racks and one lost, a chain can stay at two copies, or get a third in a rack that it has. Losing a second rack stops it either way, but the third copy outlives a disk. So it is made,
if there is room, and moves back later. The price is copying it twice. No move that only evens the load may cost a zone.

The alarm first asked each node whether a better place had room. That takes time for each pair of chains. It now goes by what happens: a chain is crowded, and for 30 s no move has been mending any.

The first three nodes by name are the voters, and two of them are usually in one rack. Their seats are named for them, and an empty node takes those names from its settings, so the first seats stay as they were.
The leader moves one afterward, as it does for a drained node.

## Evenness

With three zones a chain can move only within a zone. The search for a lighter node had tried only the chain's fullest replica, so it now tries each in turn. `Balance.*` counts the results:

| | Without zones | With them |
|---|---|---|
| 14 chains on 6 nodes: the most stored, and received in a catch-up | 7, 5 | 7, 5 |
| 140 on 24 | 18, 12 | 18, 12 |
| 140 on 60 | 7, 5 | 7, 5 |

Naming 3, 4 or 6 zones in a running office of 140 chains takes at most 14 more moves than the least possible. When one node of 24 is lost with 60 chains, no other is the partner of more than three over its share,
or takes more than two over it. With three zones only the seven others in its rack can take them.

## Which losses it would survive

`weir status` tries each node, each pair and each zone against the open replicas, the quorum, the witness and the voters. Chains with the same open replicas count once. While a read needs two replicas,
no office with a chain survives every pair.
