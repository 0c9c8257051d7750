# Moves that go by what they cost

**Problem.** Placement counted chains, and treated every move as cheap. On stores with a year's files, a node that came back after eleven minutes set off 14 moves,
which is 114 TB. Three nodes shared five of their seven chains. And at the fill that `weir plan` gave, no chain of a dead node found room.

**Choice.**

| Question | Answer | Instead of |
|---|---|---|
| When does a lost node's chain move? | After a second for each GB, between `replace_after` and a day | One wait for the whole node, which would keep its small chains short of a copy for the sake of the large |
| Why that long? | It is about the time of the fastest copy, so waiting at most doubles the time on two replicas | |
| And if the node returns? | The move is cancelled once the old replica is open. If it has ended, the node gets that chain back first, and so uses its old copy | Letting a move that is nearly done finish: the node would then be refilled anyway |
| What is even? | Each chain has two weights, bytes and rate. A step must lower the sum of the squares of the nodes' loads, by a margin | One weight: a young, fast chain and an old, quiet one would count as the same |
| Which rate? | That of the last week's files. A chain with under five minutes counts as average | A recent rate, with which a day's load of old files would move terabytes. Or zero for a new chain, which would make equal chains look unequal whenever one sealed first |
| Among equal nodes? | The one that shares the fewest chains with the other replicas | The next by name |

Chains under 1 GB and 15,000 samples/s weigh the same, so small offices are placed as before.

**What the tests show** (`balance_test.cc`, the real planner on made-up reports). 300 chains of 1,000 to 1,000,000 samples/s on 8 nodes: the fullest disk went from over 1.3 times the mean to under 1.12.
Sizes that waver by 5% move nothing. No two nodes share more than four chains, of 14 on 6 nodes or of 140 on 24.

**Left.** Nodes are taken to be alike, but for the check that a chain fits. A placement that is even is not changed merely to spread its triples.
