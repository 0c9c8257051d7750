# Files as datagrams

Many diodes pass only UDP. Through lidi, 900 Mbit/s of Weir's files became 1,140 on the wire, since it pads each file to large blocks. The aim was 860 Mbit/s of files on a gigabit
at an MTU of 1,500 and 0.2% loss, for half a core at each end.

## The roofline

A full datagram takes 1,538 bytes of the wire, and with a head of 26 it carries 1,446. That is 940 Mbit/s, so parity and slack together may take 8.5%.

## Where the code sits

A gigabit's file has 5,500 datagrams, and loses eleven of them. Three designs were weighed by calculation, and the last was built.

| Design | Why, or why not |
|---|---|
| No parity, and leave the holes to the repeats | A packet of 64 kB is lost with any of its 45 datagrams: 9% of all packets |
| A stream code across files | It protects small files more cheaply. But a file's repair waits for later ticks, as echoes already do, and both ends need a session |
| Reed-Solomon blocks inside each file | Each datagram describes its file, so a restart of either end needs no protocol |

Blocks are runs of the file, and only the order of sending interleaves them. So a block that fails spoils 290 kB and not the whole file. The first block has far more parity, which costs
0.2% on a gigabit. It keeps heads and live spans coming at 7% loss, where nearly every file is broken.

The existing decoder inverted a matrix as wide as the stripe: 8 million steps for a block of 200, in a third of all blocks. It now inverts one as wide as the count of missing shards.

## Small links

The first version always filled the MTU. But a run of five lost datagrams needs about ten parity shards however small the file is. Shards of the square root of 12 times the file's size balance that against the headers.
Mbit/s of files, by the sender's own sums:

| Wire | Full datagrams of 1,500 | Of 9,000 | Balanced |
|---|---|---|---|
| 1,000 | 879 | 922 | the same |
| 100 | 85.7 | 80.8 | 85.7 and 85.5 |
| 10 | 7.02 | 4.43 | 7.35 |
| 2 | 0.85 | 0.38 | 1.10 |

This counts bursts in datagrams. If they are really lengths of time, small datagrams gain less. It also hides a wrong `link.mtu` until the first large file, so the plant now compares the setting with its route.

## Sending

An outbox that returned only when its file had left would idle the line while the next one is signed and coded. So it returns after the first batch, whose errors it reports, and a thread paces the rest.

Without a static hardware address, Linux accepts every datagram and drops it. The outbox reads the kernel's table and names the command, since otherwise the first set-up of every bare fibre would fail in silence.

## Measured

`bench/udp.py` runs a real plant and office in two network namespaces, on a wire of 1,000 Mbit/s that loses 0.2% at an MTU of 1,500. These are all its runs, of 10 to 15 s each, on 32 cores under a load of about 100.
Cores are those of the whole process, at 150,000 samples/s.

| Way | Mbit/s of files | Cores to send | To receive | Files broken |
|---|---|---|---|---|
| UDP | 851, 839, 768, 877 | 0.48 to 0.59 | 0.34 to 0.47 | 0 of 659 |
| A folder in memory, at `link.mbit=870` | 868 | 0.34 | 0.12 | |
| Debian's udpcast, 8x8/128, asked for 970 | 434 | 0.45 | 0.17 | 0 of 1 |

The pace allows 879. Each slower run wrote fewer files than it had ticks, as when threads are held up. With its default socket buffer, udpcast gave up in its first megabytes, so it got 16 MB.

On 32 cores that ran only one other benchmark, three runs each at 0.2% loss broke no file:

| MTU | Weir, Mbit/s of files | udpcast |
|---|---|---|
| 1,500 | 880, 877, 877 | 566, 617, 603 |
| 9,000 | 924, 919, 924 | 536, 576, 485 |

udpcast's sender used 0.9 of its one core, and it was not told of the larger MTU.
