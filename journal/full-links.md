# Catching up when the links nearly fill the office's network

## The problem

With 14 links at 95% of 1 Gbit/s, the [first intake](intake.md) did not finish, and one chain of 13.5 GB filled a disk with its queue.
We had guessed at the single connection to each peer. That was one cause of four.

All runs are `bench/fleet.py catch-up` on six office VMs of 8 cores and 14 one-node plants: 90 minutes of outage, 1.92 GB a chain, a turn of 23 s.

## The limit

Bare TCP (`bench/machine_limits.py`), in MB/s. The network is a tunnel, and a path's rate can change threefold within a minute.

| | |
|---|---|
| One flow between two machines | 65 to 90 |
| Four or more flows between them | 140 to 185. The tunnel has two paths, and picks one by a hash |
| Into an office machine that sends nothing | 250 to 570 |
| Into one while all six send to each other | 280 to 410, and as much out |
| 14 diodes that want 119 each, alone | 11 to 13 of them get it |
| The same while the peers send all they can | about 55 each |

Sending and receiving share one limit. On the first two fleets, a node under the real load moved about 490 in both directions together. The diodes take 1,666 of the six
machines' 2,940, whether or not their files are wanted. What is left forwards 640 MB/s, since each byte leaves one machine and enters another. The second copies are 27 GB, so
those machines allow about 42 s. Direct writes of 1.1 GB/s did not slow the network, though we had suspected them.

## Each change

One run each, on two fleets, so the noise is as large as some of the steps. Rows were not checked in these runs. The times are until two replicas had no gap.

| Build | Fleet | Chains took | Worst loss of files | What we saw |
|---|---|---|---|---|
| 4dd3edd | 1 | 34 to 88 s | 48% | ten chains lost over 4%; lag stayed at up to 5 s; 12 GB spilled on one node |
| Six flows (014c8f9), and diodes first (9f0fe63) | 1 | 32 to 98 s | 27% | two chains lost over 4% |
| and a crowded node also sends less | 1 | 50 s to over 170 | 36% | two slow paths kept their nodes at the least rate for good |
| and such a diode is given up on (10f4b02) | 1 | 26 to 104 s | 34% | each further turn went whole into the queue: 13 GB |
| A laggard gets solved shards from then on (3abfb4e) | 2 | 38 s to over 100 | 7% | the network idled for half a turn; two false halts |
| Single parcels are withheld instead (58637a5) | 2 | 32 s to over 90 | 11% | at most 1.9 GB spilled; the third copy changed again and again |
| The third copy is chosen by diodes (d638115) | | [see the results](#results) | | |

**Several flows** spread only when one has a queue, so a quiet office still uses one. By itself this made the one large backlog finish.

**Diodes first.** TCP gives a diode and a peer equal shares, though only the peer can wait. The signal is the files' own delay: how much later than usual, by
the plant's log clock, an upload begins. We considered round-trip time as in LEDBAT, but here each pair of machines has its own queue, so a peer does not see
the harm that it does. Delay alone would also blame the peers for a slow plant or a polling diode, so uploads must also follow each other with hardly a pause.
The allowed rate halves with each 100 ms of wait. That needs no state, and the diode's own queue does the integrating. We rejected
halving and adding as TCP does: the queue takes seconds to drain, so the rate would fall to its floor each time.

We foresaw that a diode could be slow by itself, and thought that a floor of 4 MB/s would do. It made the worst run of all. Now 2 s at the floor without gain end the attempt.

**Solved shards.** A replica wants packets by span, so one lost file makes it want much of the next turn, and a peer with a queue got all of that too. Loss
made traffic, and traffic made loss. The landing replica knows which packets were any use. The first form switched a peer over for good, and lost:
four tenths into a turn, 80 to 100% of the packets are still unsolved, so there was nothing to send. The second form decides for each parcel. Each packet carries the
peers that it was withheld from through the solver, and its shard goes to just those. The network is then busy from the start, and no shard is sent twice.

The false halts had another cause. We had weighted each queue by its node's room, which made a crowded landing node's *own* replica the third copy. It gave way, its peers
waited for it, and they had no queue to excuse their gap.

**The third copy.** Weighting by room also swung, so both peers got half a chain, and neither made a majority. The count of a node's diodes says nearly the same and stands still.

## Results

At 21a06f8, on three new fleets at once. **Their network could not carry the diodes alone**: by bare TCP, 24 of 42 paths gave under 115 MB/s, and the fleets took 1,417, 1,556 and 1,335
of 1,666. So no office could have kept these chains current, and the runs show only how it fails.

| | Fleet 1 | Fleet 2 | Fleet 3 |
|---|---|---|---|
| Two replicas had each backlog after | 52 to 146 s | 34 to 158 s | 68 to 124 s |
| Chains that were current within 160 s | 8 | 7 | 8 |
| the same with 8.5 B a sample | 8 | 10 | 5 |
| Worst loss of files | 32% | 25% | 43% |
| Spilled, GB; none was dropped | 4 | 6 | 11 |

We have no run of 4dd3edd on these fleets, so **the changes' gain in time on full links is not shown**. What is shown is that nothing runs away any more: the queue held at most
one backlog a chain, and no disk filled.

They do show at the default's ratio, where a slow machine used to decide the outcome:

| Seconds | Before ([intake](intake.md#results)) | Now |
|---|---|---|
| All 14 chains | 87, 87, 88 | **126**, 88, 87 |
| Losing a node | 110, 87, 119 | 88, 92, 88 |
| Spilled without losing one | up to 7 GB | nothing |
| One backlog of 13.5 GB, 108 s on the link | over 264, with packets dropped | 162 into six nodes at d638115; 187, 182 and 177 into three |

**On links that the machines can carry.** At a7ea733, one further fleet ran three times with 95% of 500 Mbit/s, which is easier than the target's set-up. A backlog is then 31 s on the link, so 1.5 times is 46 s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The median chain | 42 s | 41 s | 41 s |
| Chains within 46 s | 9 | 11 | 11 |
| The slowest | 62 s | 88 s | over 95 s: its diode's own path fell behind |
| Histories compared before time ran out, all equal | 9 | 9 | 12 |

So the median is 1.3 times the link's time, and the slowest still misses. We did not trace the slowest of the first two runs.

## On one machine, with shaped ports

Four chains fill 95% of their links in a catch-up into four office nodes, each of which has one diode. Each is one run, on a busy machine.

| Links | Each office port | The plants state | Chains were current after | Most memory of a node |
|---|---|---|---|---|
| 160 Mbit/s | 340 Mbit/s | 30 s | 23 to 44 s | 460 MB |
| 40 | 85, in two runs | 40 s | 50 to 285 s | 294 MB |
| 40 | 50 | 40 s | Each backlog was in within 150 s. But the diodes went on losing half of their files, and no chain's lag came under 5 s in 300 s | 302 MB |
| 300 | unshaped, but the whole office has one core | 10 s | 21 to 22 s | 667 MB |

No chain halted, and the office raised `diode_held_up` and `loss_over_budget` wherever its network was short. On the small links the diodes cannot go first, since peers keep a floor of 4 MB/s, which there is nearly a whole link.
Every row was the same on both sides in the first and last runs, and in one of the second. In the others, the shaped ports were too slow for some of the queries that compare them.

In the last run the plants had three nodes and the other cores. They held no election, no query was refused, and the slowest took 3.6 s. So an overloaded office does not cost a plant its quorum. The [run that lost it](time-left.md) had both on one machine, with a load of over 140.
A backlog of 40 GB has still not run on real processes.

## Left open

- **The 126 s.** One path gave a second replica 21 MB/s, while two other peers kept up with the same sender. The third copy gave way all the same, since the rule blames the sender whenever the
  second keeps up with everyone else. That other peers keep up should acquit the sender. It has [since been staged and mended](bugs/office/a-quick-replica-gave-way-to-a-slow-one.md).
- **The large backlog** waits for the plant's turn of 151 s: a sixth for parity, and a twelfth for live copies of data that does not compress. The rest was one pair's path, at 30 to 130 MB/s.
- **Heavy loss costs whole turns.** A stripe needs 27 of its 32 shards, and each turn sends the same ones. Fresh parity in each turn would need only as many packets as were lost.
- **A lagging replica's time left** is two to five times too long early on. It goes by the rate at which shards come, and most of what was withheld is still unsolved then. It should go by the network's rate.
