# Reading at the board's points

[Small statements](small-statements.md) spent 480 of their 726 CPU-µs on pins and the roll call, and each waited for the slowest chain. This is step E of [the switch](board-switch.md): a statement passes the barrier once, and scans any one replica at its point.

## Results

All ran on a quiet machine of 32 cores.

| `bench/national.py --chains 100 --office 6 --cut 8 --mbit 40 --outage 120 --lose-node 60`, one run | Result | Target |
|---|---|---|
| 1,000 readers, a node killed in a catch-up: p99, the worst, refusals | 9 ms, 44 ms, none | 100 ms, none |
| Lag until a query shows it, p99 | 0.20 s | 0.25 s |

The earlier 3.1 s had large packets between the nodes capped at 20 Mbit/s, and this run had no cap. Without it, queries then took up to 2 s.
On a machine with five times more work than cores, the same run gave a p99 of 300 to 635 ms, and 24 errors of connections, whose cause was not found.

**The 35,000 short queries a second are missed.** These are medians of three runs of `bench/short_queries.py latest rows trend --seconds 3`, without a source. The two programs ran on two such machines, and not in turn.

| Queries a second; CPU-µs each | Users | 05adaac0 | With the board | Its worst run |
|---|---|---|---|---|
| `latest` | 48 | 6,913; 685 | 13,730; 350 | 12,793 |
| | 504 | 19,725; 243 | 28,057; 173 | 24,286 |
| A minute's rows | 48 | 7,139; 655 | 12,870; 402 | 12,600 |
| | 504 | 19,057; 258 | 22,336; 234 | 21,703 |
| `trend` | 48 | 5,694; 825 | 11,601; 414 | 10,048 |
| | 504 | 15,766; 312 | 18,649; 263 | 17,542 |

| Share of a minute's rows, with 504 users | % |
|---|---|
| The kernel: 13 for sending, 8 for waking threads, 7 for receiving and polling | 37 |
| Weir's own code. The scan, with its allocations, is a fifth of all; no function has over 1.3% | 38 |
| The C library, two thirds of it for `malloc` and `free` | 17 |

The profile is flat, so no one change gives the missing two fifths. What is left to try is another allocator, a compact record for a visit, and one polling thread for each core that keeps its caches warm.

## A thousand chains

**Both targets are missed.** With `--chains 1000 --office 6 --cut 0 --users 504`, the writes alone took 6.7 cores.

| Chains | 14 | 100 | 1,000 | Target |
|---|---|---|---|---|
| One series of each, ms | 3.3 | 9.3 | 166 | 15 |
| A series of none, ms | 1.7 | 1.8 | 14 | |
| Short queries a second, on all cores | 53,000 | | **22 to 51** | |

The crowd began just after every chain had got a new series. It collapsed, though no query failed. The likely cause comes from reading the code, and not from a profile:
the index lacked all chains, so each statement visited all. A holder then asked its loop for a pin for each visit and chain, up to 5,000 at once. The fetches of names gave up after 0.4 s behind those, so the index never caught up.
An exchange now pins each chain once, and the fetches wait for 15 s, eight at a time. **That has not been measured at this size.** A statement might also wait for the index, rather than visit so many chains.

A series of none needs only the barrier, so its 14 ms suggest that a loop with 500 replicas is the next limit. The barrier and the pins would then need a loop of their own.

## Who waits, and where

| Option, one run each: `latest`, rows and `trend`, in thousands a second | 48 users | 504 users |
|---|---|---|
| A statement keeps its thread | 16.2, 13.2, 13.4 | 20.9, 20.7, 16.4 |
| It gives the thread back at each wait | 12.5, 11.2, 11.6 | 24.9, 20.9, 17.6 |
| And no connection keeps a thread between requests | 13.0, 10.7, 9.1 | 22.0, 22.0, 16.9 |
| And a task waits up to 1 ms for a busy thread, not 0.3 | 11.7, 10.4, 9.7 | 24.9, 25.3, 18.5 |

Giving the thread back was expected to win everywhere. Among eight users of a node there is nothing to batch, and it only adds hand-overs. So a statement does it only where over 64 connections are busy, with the 1 ms.
The other changes were not timed one by one: the own replica first, the scan on the statement's own thread, and the access log's lines without JSON objects.

A scan on the statement's thread could not leave a hung disk. So it may read only memory, and goes to the courier otherwise. Reading with `RWF_NOWAIT` would serve more, but opening a file can hang too.

A worker tries each replica once, and the statement then waits in the node. That replaces `Impatience` and `SlowSources`, and their known bug with many slow chains. Pins in groups stay, since a worker's scan of 1,000 chains still needs one exchange with each node.
Workers keep the order of replicas that all nodes share, as does a visit to over 16 chains. With its own node first, half of such a scan would run on one machine.

The index goes by a point's ruling and its count of series. That count proves nothing [after a lineage break](bugs/forks/the-index-of-names-hid-series-after-a-break.md), so such a chain is always visited.
