# Copying between replicas

After a catch-up, a chain's third replica fetches 10 to 40 GB from a peer. The first release asked for one
chunk of 2 MiB at a time, copied it on both loops, and stood still while each file was checked and synced.
It also sent the ledger of names and deletions as one message, which aborted the sender past 256 MiB.

The peer now lists up to 256 things at once. The puller keeps 32 chunks of 1 MiB on their way, across the edges
of files, and installs finished files in order meanwhile. A chunk is read into the message that carries it, and
written from that message to its place, both on lanes. Ledgers and large live spans are listed and fetched in the
same way, so the largest message is about 2 MiB.

`exchange_bench`, 40 files of 20 MB over loopback without TLS, from the page cache to the disk. Old and new ran
alternately, at a load average of 21 on 32 cores. `dd` with direct writes gave 1,200 MB/s, which is the roofline.

| | Added round trip | MB/s, three runs | CPU-s a GB, both ends | Of that, on the loops |
|---|---|---|---|---|
| One request at a time | none | 210, 265, 265 | 3.5 to 4.5 | 0.40 to 0.42 |
| Windowed | none | 1,219, 1,256, 1,198 | 2.4 to 2.5 | 0.22 to 0.24 |
| One request at a time | 2 ms | 196, 202, 207 | 3.6 to 3.8 | 0.45 to 0.49 |
| Windowed | 2 ms | 1,334, 828, 610 | 2.1 to 3.4 | 0.22 to 0.28 |

Both write each byte once. What is left on the loops does not touch the bytes: about 0.1 ms a chunk at each end.

**The window is shared by all chains from one peer**, because the transport drops at 64 MiB a channel. **A chunk is
asked for again only if nothing is coming, or a later one has overtaken it.** With a fixed 500 ms, a network
slower than 64 MB/s would have sent everything twice. **Compaction waits while files are being copied**, or the puller
would fetch the same rows again inside the larger file.
