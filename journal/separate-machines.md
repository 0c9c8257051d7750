# What separate machines showed

On one machine every copy shares a disk and a scheduler, and the network is free. `bench/fleet.py` runs the same
job over many. Current figures are in docs/performance.md.

**Catch-up was as planned.** 14 chains came back from 8 hours in 537 to 545 s, where the planner says 540. The
link is the bound, and the office kept up: installing files costs it little.

**The cost comes afterwards.** A backlog arrives as minute files, and the office then compacts all of it, at 50 to
70 ns a sample. For those minutes a client saw a lag p99 of 272 ms with six nodes, and up to 2.4 s where two nodes
shared two cores.

The guess was that queries lost the processor to compaction, since both ran at nice 10. Compaction now runs at
nice 19. That is the right order, but it did not help: with 35 chains the worst p99 went from 1,642 to 1,775 ms. Two
of the six machines were out of processor in both runs, with a tenth of it stolen by their host. The cause of the
tail is not established.

**Memory was mostly free memory.** Returning it every 20 s took an office node of that run from 1,025 to 1,672 MB
down to 601 to 1,039 MB.

**Queries that cannot be pushed down are slow between machines.** The benchmark's own check hashes every row, so it
pulls them all to one node. That takes 54 s for 1.26 billion rows on loopback. Between busy machines, 14 such queries
of 90 million rows each took about five minutes, and some passed the time limit. Counting 4.4 billion rows, which is
pushed down, took 47 to 90 s on most replicas and over 130 s on three. Neither was profiled.
