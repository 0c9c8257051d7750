# Many chains catching up at once

One chain healed eight hours in 89 s, but release 0.3.0 had collapsed under 14, and nobody had run 14 on the window code.
All runs here are of `bench/outage.py`, under TLS, with 0.2% loss in bursts and every row compared. Each figure is one run.

## Why 0.3.0 wanted three to eight times its backlog

We expected one cause: a replica wanted every packet that named a span which it had not yet *stored*, so each turn of the repeats was queued again while the last one still waited.
These runs of the released program show a second, just as large. One chain had 0.10 GB from a 20-minute outage, and three office nodes.

| `budget.catch_up` | A seal | The link carried, Mbit/s | Into each peer port, Mbit/s | Wanted, for each byte | Current after, s | All replicas, s |
|---|---|---|---|---|---|---|
| 60 s | 1.3 MB | 30 | no limit | 1.21 | 43 | 43 |
| 17 s | 0.36 MB | 95 | no limit | 1.93 | 19 | 18 |
| 17 s | 0.36 MB | 95 | 40 | 2.43 | 30 | 51 |
| 17 s | 0.36 MB | 97 | 16 | 3.98 | 78 | 244 |
| 3 s | 0.06 MB | 23 | 40 | 2.84 | 121 | 121 |
| 3 s | 0.06 MB | 92 | 40 | 3.11 | 42 | 71 |
| 3 s | 0.06 MB | 184 | 40 | 3.97 | 39 | 77 |
| 3 s | 0.06 MB | 368 | 40 | 6.19 | 38 | 84 |
| 3 s | 0.06 MB | 249 | no limit | 6.40 | 25 | 34 |

1. **A short budget alone** took it from 1.2 to 1.9 and 2.8, in runs where the link was the limit. By the plan, a short turn has few files and so gets more parity against a burst. The office wanted all of it.
2. **A queue** then doubled that, whether the ports got slower (1.9 to 4.0) or the link faster (2.8 to 6.2). In the last run the queue was for the processor of a busy machine.

The two multiply, and the runs that collapsed had both. Now the solver drops a packet that it does not need as it arrives, and only finished spans wait.

## An office that is too slow

Eight hours of 0.13 GB, into three nodes whose peer ports take 24 Mbit/s. The port alone needs 43.5 s.

| The link, Mbit/s | 12 | 25 | 50 | 100 | 400 |
|---|---|---|---|---|---|
| Current after, s | 119.2 | 65.4 | 49.5 | 45.1 | 45.3 |
| Wanted, for each byte | 1.02 | 1.01 | 1.01 | 1.01 | 1.13 |
| Sent to the second replica, and copied by the third | 1.01, 1.01 | 1.01, 1.00 | 1.01, 1.00 | 1.01, 1.01 | 1.01, 1.01 |

At first a similar sweep was slower at 400 Mbit/s than at 100 (33.8 s against 26.5). We changed three things, and did not time each by itself.

- **The door changed its second replica with every late span.** It compared that replica with the first, which is on the door's own node and so always quicker.
  Each change leaves the newcomer to copy all that it has missed. The door now compares the second with the third, and changes only for three times the rate.
- **A replica that was 5 s behind copied from its peer what the door had queued for it.** Not copying while it is fed would stall a replica that has just replaced a lost one.
  So the door names the spans that are coming, and only those are left out.
- **A diode that turned to another node doubled the work.** With 1 MiB under way, handing its files over could not keep up with a gigabit. The second node solved them too, fetched the window for that,
  and passed all that it held on again each second. With 14 full links on 32 cores, the office wanted 1.97 times its backlog.

## Fourteen chains into six nodes

All plants, relays and office nodes shared one quiet machine of 32 cores, with their folders in memory and `link.share=0.98`. A fifteenth chain had no outage.

| Each chain | Bound, s | Current after, s | Wanted, for each byte | The office's CPU-s a GB | The other chain's lag, p99 |
|---|---|---|---|---|---|
| 8 hours at a 25th of rate and link, before these changes | 79.8 | 85.6 | 1.01 | | 107 ms |
| the same, with a node lost after 17 s | 79.8 | 91.4 | | | 105 ms |
| 0.81 GB on a gigabit, before | 6.6 | 20.3 | 1.97 | 31.0 | 891 ms |
| the same, after | 6.6 | 13.1 | 1.22 | 19.5 | 183 ms |
| 1.11 GB, after | 9.1 | 17.3 | 1.23 | 19.5 | 225 ms |

The later runs also have a quicker hiccup carousel, a sweep in runs of layers, and a solver that takes files during its rush. One pass of that carousel had taken 17 s.
They still miss their aims of 12.9 and 15.9 s. The nodes used 25 of the 32 cores on average, so only separate machines can show what an office would do.

Two wrong guesses: keeping a file's 9 MB on the heap saved the office no page faults, and AES-128 would save only 7% of the cipher's time.
On this virtual machine the first touch of memory costs 5.4 CPU-s a GB and the second 0.9, so we filled and freed its memory before these runs.
