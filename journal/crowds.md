# Crowds: connections without threads, and workers in order

With 500 users, a statement that had waited raced each newcomer for a worker, and some lost for seconds. Each connection also had a thread for life.
The aims were a p99 of 300 ms there, and 65,000 one-line writes a second on 2,000 connections. The first is met since [surveys](many-sources.md#surveys), with a p99 of 197 ms and a worst of 235. **The second is missed.**

`bench/users.py` on five cores of a quiet machine, three alternating runs of 5 or 6 s. The queries go to 14 chains, so they also gain from [one exchange with each node](many-sources.md).

| | 6f527ccf | 427ba8fc |
|---|---|---|
| 504 users: queries a second | 490, 424, 370 | 1,624, 1,826, 2,057 |
| p50, ms | 591, 669, 648 | 308, 272, 240 |
| p99, ms | 5,614, 5,243, 5,110 | 410, 536, 989 |
| Worst, ms; a run's length caps it | 5,992, 5,985, 6,002 | 454, 1,532, 3,036 |
| 2,000 writers: writes a second | 27,816, 28,115, 23,066 | 29,258, 32,427, 38,970 |
| p50 and worst, ms | 32 to 45, and 228 | 47 to 63, and 105 |
| Threads on the leader | 1,399 to 1,496 | 86 to 89 |

Users who never pause wait for their number over the rate, so 300 ms needs a higher rate. I did not trace the slowest queries of the two later runs.

## Connections

| Option | Result, on a busy machine |
|---|---|
| A thread for each | 112 and 121 CPU-µs a write, and over 1,300 threads |
| A poller holds idle ones, and a request borrows a thread | 112 µs, and as many threads. I had expected a gain, but writers who never pause are never idle |
| **The same, and a small write waits for the log without a thread.** No thread is woken while lanes follow each other quickly | 70 µs and 144 threads. The quiet machine gave 71 to 95, against 98 to 123 |
| Handlers that never block | Not built. Every route would have to change |

A large write still keeps its thread, which bounds its memory. A session on PostgreSQL's port keeps one only while a cursor or its own time limit must be watched.

## Short statements beside long ones

Nothing tells beforehand whether a statement is short. An estimate from its plan would be a guess, and pausing long ones would keep their memory.
So while no worker comes free, a few more give each waiting statement a trial of 0.25 s. One that fails has sent nothing, and keeps its place in the queue.
A short statement could miss its one trial on a busy machine, and then got 503. So it gets two more, of 0.75 and 2.25 s, which give way to any newcomer.
The price is up to three restarts of a worker for each long statement that is tried.

## What keeps one-line writes from 65,000

Five cores have 77 CPU-µs for each of 65,000 writes a second, and the client and the office share them with the plant.
`bench/users.py writes` ran once at 4d5cd1a4 under `perf record`, on a busy machine. The plant had 73% of the samples, the client 22% and the office 4%. That leaves the plant 56 µs, and it took 102.

| Share of the plant's time | |
|---|---|
| The kernel: sending and receiving | 20% |
| The rest of the kernel | 24% |
| The C library, chiefly `malloc` and `free` | 23% |
| Weir's own code, where no function has over 2% | 28% |

By thread, connections take 69%, the loop 19% and the listener 6%. The log takes 3%, so it is not the syncs that cost.
Each write passes from the listener to a connection's thread, to the loop, and back. Ending those hand-overs needs the handlers that never block.
