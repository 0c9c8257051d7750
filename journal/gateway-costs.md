# What a gateway costs, and what it sends

## The problem

A gateway should need a quarter of a core on a full gigabit, one core in a catch-up, and 4 CPU-s for each GB of backlog. It had never been profiled. One run had put its WAN at 3.2 times the stored bytes, against a limit of 3.

## The WAN

`bench/gateway.py --wan-mbit 50 --lag 150`, at 150,000 samples/s with a lag probe, over three whole seals, with the bytes of HTTP and TLS. One run each.

| What crosses | Mbit/s | For each byte stored |
|---|---|---|
| Live spans, heads and sealed spans | 6.6 | 2.40 |
| **Live spans and heads** | 3.8 | 1.38 |

So the 3.2 was a fault of the benchmark. It did not count over whole seals, and it took the stored bytes from the built history and not from the load.

| Who makes the sealed span | Verdict |
|---|---|
| The plant alone | Each sample crosses the WAN twice |
| The gateway, so that the plant needs no first flight | Not built. It needs the codec and every series name, so a gateway would no longer be a mere cache, nor independent of the plant's release |
| **Each replica** | They could do that already, and the codec is deterministic, so a gateway can still fetch the window from them. By earlier figures a merge takes 25 to 30 ns a sample, and checking the plant's file 15 |

Through 50 Mbit/s and 40 ms, three catch-ups of 300 MB carried 47.3, 47.5 and 48.1 Mbit/s from start to end, live data included.

## The processor

CPU-s for each GB of a backlog of 1.8 GB on a full gigabit, by `perf`, one run each. The machine was overloaded, which makes each step dearer: encryption took 0.39 in place of 0.26.
The floor is from single-core rates, for 1.1 bytes on the link for each byte of backlog.

| Step | Floor | No TLS, cache in memory: at first | TLS, cache on ext4: after the first three changes |
|---|---|---|---|
| Receive | 0.13 | 0.30 | 0.79 |
| Decrypt and encrypt | 0.55 | | 0.81 |
| SHA-256 of each packet, and XXH3 | 0.25 | 0.33 | 0.27 |
| Write mixes and spans, and sync | 0.35 | 0.76 | 0.57 |
| Read them to solve and to check | 0.15 | 0.59 | 0.17 |
| Products in GF(2⁸) | 0.5 | 0.70 | 0.55 |
| Read and send | 0.34 | 2.13, with fetching | 0.95 |
| The rest | | 0.87 | 0.59 |
| In all | 2.3 | 5.7 | 4.7 |

| Change | What the profile showed |
|---|---|
| No fetch of a span that has just been solved | The list of lacking spans was up to a second old. So in the final rush, the gateway fetched back what it had just delivered: 0.33 for the writes alone |
| Blocks are checked from reads of 128 KiB | A read for each block of 500 bytes: the solver's reads fell from 0.59 to 0.17, though the file system changed too |
| The WAN's window outlasts a short pause | It began again at 32 KiB for each span. Not measured alone |
| A thin mix is solved as it comes | Most of a sweep would go through the spool and straight back. Not measured alone |
| Files that wait are taken before the next step of a rush | Each upload ran a whole step, and the diode turned away. This saves no processor time |

Not done: libcurl could read each piece straight from its file, and packets could be views of their upload. Each would save about 0.15.

## Wrong guesses

- We took the algebra for the main cost. It is an eighth; moving bytes is the rest.
- We expected a cache in memory to flatter the figures. But writes to tmpfs cost more than those to ext4.
