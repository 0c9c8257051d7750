# The board

[The rules](../docs/internals/board.md) are in the manual. This page has the reasons and the measurements. [The switch](board-switch.md) has what is left to do.

## The problem

Nothing recorded what the office had shown, so each query confirmed each chain while it waited. With 100 chains, 1,000 readers and a node killed in a catch-up, the slowest 1% took 3.1 s, and 10 ms with the confirmation cut out.
Each of the 15 pairs of six nodes stopped a chain when it died. After a power cut with one machine dead, 7 of 14 chains waited for a person. Three replicas that returned empty answered with no rows.

## Designs that lost

| Design | Why not |
|---|---|
| Leases | They trust clocks, and are wrong on a resumed machine |
| Five keepers that sync points, with no clerk | A keeper answers, restarts on an old disk, and hears three that lack the point. Its answer still counts, so a read goes back |
| Points as a lattice, merged by position | One old replica disk lets both sides of a fork reach two replicas. The longer then replaces what was shown |
| No roll call | Saves one round trip of a board. The search parts two settled boards after 2.0 million states, and after 2.4 if the roll call ignores boot ids |
| The Raft log, with five voters | See below |

The first three were modelled or prototyped before this module, and never built. The planted faults are the simpler variants of this design: each leaves one rule out, and none passes.

## One agreement for the office and the plant?

No. They should share the counting (`board/quorum.h`) and the idea of the roll call, and nothing else.

| | The plant's log | The board |
|---|---|---|
| What is agreed | every entry, in order, up to 48 MiB each | only the latest state; a node may skip boards |
| In flight | up to 16 MiB, pipelined | one board |
| A node that is behind | needs each entry, or sealed files | gets one delta from whatever it has |
| Who waits | a writer, for each commit | nobody: a statement needs no new board |
| Members | three, which never change | any, and the keepers change by themselves |
| The gate | asks all peers but the voted-out one | a settled board names the boot id |

On the board's terms, each write would wait for the commit before it and for a second round trip. A plant of 0.4.1 must also upgrade one node at a time, so its messages stay.
The other way round, Raft would need joint membership, a new gate and a roll call, which is all of the board's hard part, and would keep a log that nobody reads.

A fourth plant node that keeps only the log therefore belongs in `consensus`: commit and elect on three of four. Two such sets share two nodes, so a gated node may count. The roll call is still needed wherever it does.
A leader's next heartbeat can be that call, but an acknowledgement must then wait for it. That has not been modelled.

## Checking the real code

The first three models were programs of their own. Now `Keeper`, `Clerk` and `Passage` are plain values, and one search runs those. It keeps each distinct object once and computes each transition once, so it tries about 200,000 states a second. It has no symmetry reduction.

| Search | States |
|---|---|
| Two clerks, three keepers, an old disk | 202,599 |
| The same with three boards, and two old disks in turn | 12,309,859 |
| Two clerks, four keepers, an old disk | 2,096,965 |
| Two clerks, an old disk, and statements | 3,493,689 |
| Two founders, an old disk | 3,870,061 |
| A clerk of four keepers that is reverted with its memory | 901,214 |
| Statements while one of three keepers is replaced | 785,965 |
| Rival changes of two keepers | 53,297 |
| A rival clerk while one of three is replaced, with an old disk | 8,686,765 |
| A rival clerk while one of four is replaced | 2,901,341 |
| A swap among six keepers, by one clerk | 156,686 |

Two controls fail, as they should: two old disks at once, and a reverted clerk of three keepers.

The random walk joins everything, on whole `Core`s: two to eight nodes, an adversary's network, rulings that keep or lower the point, moves, tails, expiry, `complete_through`, an inherited chain, and members that leave.
45,000 seeds had 2.75 million boards in 655,000 terms, 53,000 changes of keepers, 12,000 twin boards and 57 million statements, and no fault.

All 34 planted faults are found: 17 by a walk, and the others by a search or a short story. **The walk is weak on rules 5 to 7.** In 200 seeds it found neither a missing roll call nor a vote before the sync.
Nothing searches rival clerks during a swap among six. Only walks try that. A revert is taken to lose the messages that were on their way to the machine.

## What was wrong at first

| Guess | What showed it | Now |
|---|---|---|
| A term and a number name a board | A reverted clerk proposes two boards under one number, and the next clerk cannot tell which was settled | A digest, and a count of votes without that clerk's |
| Numbers can go on across terms | Thinking that revert through: a takeover that is replayed may start from another number | They begin at 1 in each term |
| A disk is empty while it has no board | Any stale node sends it one at once. Two empty and two stale disks were then a quorum | The disk notes that it was empty, until the node opens |
| A board from before the founding has ended counts as an empty disk | Walk 41: a power cut just after the first board left an office that could never start | Accepting such a board clears that note |
| A drained keeper can just be dropped | Walk 26 shrank four keepers to one | It stays until another can take its place |
| A chain is lost if all replicas report less than its point | Four walks of 2,400: the reports were late | A report says which point it knew |
| The clerk need ask about one position at a time | Real stores: two replicas behind a third never got a first point | It asks about every tip |
| Any boundary can be a point | Reading the store: the count of series is known only where a replica has stood | Hashes that are looked up only vouch |

## Choices

- **Six keepers become four, never five.** Five would survive one more death, but not a machine that is reverted with its memory. They never become three: nodes that went down one by one may not all return.
- **All keepers are a quorum, even on empty disks.** Waiting could bring nothing. The board notes it, so that the office can raise an alarm.
- **A takeover has no trial vote.** Keepers that hear a clerk ignore claims. If a node returns with a higher promise, the clerk just claims again.
- **Retention's floors stay in the directory.** The board only needs to know that a replica's history may begin after the point.

## Measurements

`weir_board_bench`, under TLS, with all nodes in one process on five cores of an AMD EPYC, and one disk. Each chain moves 14 times a second. Medians of three runs, with the range. The host had other tenants.

| Six nodes | 14 chains | 1,000 chains |
|---|---|---|
| Lag that the board adds, p50 | 14 ms (13 to 15) | 16 ms (14 to 17) |
| The same, p99 | 26 ms (23 to 26) | 27 ms (24 to 28) |
| Cores for all six nodes, with no reader | 0.29 (0.28 to 0.35) | 0.69 (0.63 to 0.76) |
| Barriers a second, 48 readers | 44,100 (35,200 to 52,900) | 44,600 (39,100 to 65,500) |
| CPU-µs for each, with the reader's own wake-up | 79 (70 to 90) | 74 (52 to 82) |
| Their p99 | 3.4 ms (2.1 to 4.4) | 3.4 ms (2.2 to 4.0) |

An idle office of six takes 0.02 cores. A lone statement waits 0.27 ms. With 24 nodes on 24 cores and 1,000 chains, the lag's p99 was 28 ms (27 to 34), on 1.5 cores.

The board's own code is a tenth of a barrier's cost. The rest is six messages, at 30 to 70 CPU-µs each in the kernel, TLS and the waking of threads. So only sharing them helps.
Gathering statements for up to 1 ms took 48 readers from 27,100 a second (12,200 to 34,700) to 44,100. `e8927f2b` is the design without it. It took 1,000 readers from 249,000 down to 151,000, so a node now gathers 32 at most.

Three figures miss their targets, or leave no room:

- **Beside four writers that fill the one disk, the lag's p99 was 275 ms (246 to 276), against 250 for the whole path.** Its p50 was 43 ms. A point waits for the board in flight and then its own, which is two flushes of a full queue.
  Here all six keepers share that queue, while a real office needs only the fourth quickest of six disks. Measure it at full size before building a remedy. The first to try is a bound on a catch-up's unsynced bytes.
- 35,000 short queries a second on five cores allow 143 µs each, of which the barrier takes half. A transport that polls its peers on one thread would spare the wake-ups.
- On 24 nodes, 48 readers got only 12,700 barriers a second (4,100 to 18,500), since two readers on a node share little. All nodes also asked the same four keepers, and asked again after 2 ms.
  They now begin at different keepers, and wait three times as long as usual. That has not been timed on a quiet machine.
