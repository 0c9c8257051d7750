# What stops a catch-up's last targets

## The problem

Fourteen backlogs of 1.11 GB took 17.3 s, for an aim of 15.9. Eight hours through a gateway took 90.5 s, for 90. The leader, the gateway and the replicas all cost more than their aims.
Neither run had been profiled. We profiled smaller ones, and **changed nothing**: every gain below is an estimate.
[Against their floors](#floors-and-headroom), only some of the aims are out of reach. The others were missed with headroom left.

Both profiles are single runs of 84efd57e under TLS, on an overloaded machine with folders in memory. `perf record -e cpu-clock -g` ran until the chains were current, so it misses most of the third copy.

    bench/outage.py --fastest --set link.share=0.98 --plant-nodes 1 --incompressible --rate 40000 --running 15 --office 3

The first added `--outage 7200 --gateways 1` (2.42 GB), and the second `--outage 3300 --substations 3`.

## Where the processor goes

CPU-s for each GB in the first run: of what the leader sent, and of the backlog for the others.

| | Leader | Gateway | The replica that the gateway calls | The second replica |
|---|---|---|---|---|
| TLS | 0.33 | 0.79 | 0.70 | 0.43 |
| TCP | 0.19 | 0.69 | 0.59 | 0.19 |
| SHA-256 | 0.17 | 0.20 | 0.20 | |
| Reading files | 0.34 | 0.66 | 0.47 | 0.24 |
| Writing files | 0.01 | 1.77 | 1.35 | 1.26 |
| Products in GF(2⁸) | 0.24 | 0.47 | | |
| The C library, largely copying and clearing | 0.21 | 0.52 | 0.40 | 0.25 |
| The rest | 0.59 | 1.11 | 1.09 | 0.67 |
| **In all** | **2.08** | **6.21** | **4.80** | **3.04** |
| Of that, the kernel's first touch of a page | 0.05 | 0.98 | 0.86 | 0.76 |
| The aim | 1.1 | 4 | 2 | 2 |
| The busiest threads | outbox 0.77, cutting 0.59, mixing 0.45 | solver 3.66, uploads 1.28, WAN 1.15 | staging 1.35, uploads 1.00, peers 0.91 | incoming files 1.30, connections 1.04 |

The first touch is [dear on this virtual machine](fleet-catch-up.md), and a folder in memory pays it for each byte.

- **The leader.** TLS, TCP, the hash, the reads and the products come to 1.27, with no copy and no other work.
- **Its reads** were 1.8 and 2.0 bytes for each one sent, and are 2.5 with a whole window. [Riders](riders.md) cause that. Without them it read 1.5, and an hour's outage took 40 s in place of 19.
- **The gateway.** TLS, TCP, the hash and the products are 2.15, and its files 1.45 without the first touch. That leaves 0.4 for what now takes 1.6. It writes 1.56 bytes for each, since mixes wait in a spool, which keeps its memory at 410 MB.
- **A replica.** The second and third wrote 1.01 bytes for each, which meets 1.2. The second needs 2.3 CPU-s without the first touch.
  The first also checks the proof and sends the span on, and its TLS, TCP, hash and reads alone are 1.96. The benchmark's 3.04 bytes written for it include the two copies that it sends under TLS.

## Floors and headroom

A step's cost in a profile is not its floor. So we timed each step alone on the same machine, and took the best of three. All figures are CPU-s for each GB.

| Step alone | Cost |
|---|---|
| AES-256-GCM, by `openssl speed` with records of 16 KiB | 0.24 |
| TCP on loopback, in pieces of 256 KiB | 0.11 to send, and 0.26 to receive |
| Reading a cached file | 0.055 on ext4, and 0.20 in a folder in memory |
| Writing a new file, and syncing it | 0.27 on ext4, without the kernel's own threads, and 0.43 in memory |
| SHA-256 in parts, [as timed earlier](byte-cost.md) | 0.22 |

We then ran the first command twice more, at 5f3dbc10 and a load of 50 to 60, with `perf` running until all three replicas had the backlog. The chain was current after 23.6 and 24.9 s, and all rows were equal.
Each cell has the first of these profiles, and then the floor: the bytes that the node moved, times the step's best cost. We did not count the products, so their floor is what they took. So is that of the last column's TCP.

| Measured / floor | Leader | Gateway | The first replica, feeding both others | A replica that only receives |
|---|---|---|---|---|
| TLS | 0.36 / 0.24 | 0.72 / 0.56 | 1.02 / 0.72 | 0.35 / 0.24 |
| TCP | 0.32 / 0.11 | 0.59 / 0.45 | 0.90 / 0.48 | 0.18 / 0.18 |
| Hashes | 0.25 / 0.22 | 0.30 / 0.22 | 0.22 / 0.22 | 0.02 / 0.02 |
| Products in GF(2⁸) | 0.37 / 0.37 | 0.89 / 0.89 | | |
| Reading files | 0.45 / 0.11 | 0.86 / 0.19 | 0.89 / 0.23 | 0.27 / 0.07 |
| Writing files | 0.01 / 0 | 0.86 / 0.42 | 0.63 / 0.27 | 0.60 / 0.27 |
| Copying, clearing and page faults | 0.22 / 0 | 0.51 / 0 | 0.65 / 0 | 0.21 / 0 |
| The rest, with the live data | 0.50 / 0 | 0.87 / 0 | 0.91 / 0 | 0.32 / 0 |
| **In all** | **2.5 / 1.05** | **5.6 / 2.7** | **5.2 / 1.9** | **2.0 / 0.8** |
| By the benchmark's own count, in both runs | 2.5 and 2.7 | 6.1 and 6.6 | 5.9, and 5.0 feeding one | 2.2 to 2.8 |
| The aim | 1.1 | 4 | 2 | 2 |

| Aim | Is it stopped? |
|---|---|
| The leader's 1.1 CPU-s | **Yes, in practice.** The floor leaves 0.05 for signatures, HTTP and the plant's other work, or 0.18 with the earlier profile's products. Still, over half of today's cost is above the floor. With [a whole window](#a-whole-window), the floor is 1.23 |
| Its 1.5 bytes read | **Yes, by a choice** and not by the hardware: riders pay reads for quicker short outages. Both runs read 1.95. That counts system calls, so a disk sees it only when nothing is cached |
| The gateway's 4 CPU-s | **No.** Of the 2.9 above the floor, 1.1 are in files and 1.4 in copies and the rest. An [earlier run with its cache on ext4](gateway-costs.md) took 4.7 |
| A replica's 2 CPU-s | **Only for one that feeds both others.** A first replica that feeds one has a floor of 1.5, and took 4.3 in the profile. One that only receives misses narrowly, at well over twice its floor |
| Its 1.2 bytes written | It is met, at 1.01. The benchmark's count rises by one for each copy that a node sends, while its time in writing files stays at 0.6 to 0.7 |
| Fourteen backlogs in 15.9 s | **By the cores, at today's cost**, as [later runs](#fourteen-full-links-again) show. But here the three replicas took 10.8 for floors of 3.5, so a cheaper office might meet it on the same machine |

## Where the time goes

In the run of three chains, they were current after 13.4 to 14.7 s, for a bound of 9.1. These are the cores in use:

| | In the first 8 s | In the 5 s that follow | The peak, times 14/3 |
|---|---|---|---|
| The office | 0.9 to 2.4 | 2.2 to 3.3 | 15 |
| The leaders | 0.6 to 0.9 | 0.8 to 1.2 | 6 |
| The relays, which stand in for diodes | 0.8 | 0.6 | 4 |

So even three chains leave only 1.2 s of the 15.9. The office took 1.17 bytes off the link for each that it lacked, which needs 10.6 s, and its work peaks after that, when the waiting mixes are solved and stored.
Fourteen chains need about 25 cores at that peak to keep the same pace, before the load generators. The run of 14 used 25 of its 32 on average, and its office paid 19.5 CPU-s a GB where this one paid 13.9.
That points to the one shared machine, of which plants and relays take two fifths. Only separate machines can prove it.

The gateway's first run took 28.4 s, for a bound of 19.8. The gateway's work peaked at 1.9 cores after 20 s, and the first two replicas' after 26 s.
So the last 8 s went to solving what [riders](riders.md) leave for the end, and to passing it through two more nodes. Fewer riders would shorten that, and lengthen the outages of one and three hours.

## A whole window

The profiles above had a quarter of the window. This one is of a01ff65f, with all 9.65 GB, a gateway and one office node, at a load of 45 to 130. It covers 102 of the catch-up's 107 s, in which the leader sent 12.4 GB.

| The leader, CPU-s a GB | Reading files | Products | TLS | Hashes | TCP | Copies and page faults | The rest | In all |
|---|---|---|---|---|---|---|---|---|
| Measured | 0.64 | 0.52 | 0.40 | 0.36 | 0.34 | 0.42 | 0.42 | 3.10 |
| Floor | 0.14 | 0.52 | 0.24 | 0.22 | 0.11 | 0 | 0 | 1.23 |

So with a whole window the floor is above the aim of 1.1. The benchmark counted 3.16 here, for a plant of one node. On a quiet machine it counted 4.3 to 4.9 for the leader of three, and we did not profile that difference.
Nor did we profile the gateway's 10.5 there, which was 6.5 here.

## Fourteen full links again

Three more runs of 14 backlogs of 1.11 GB, on machines that ran nothing else. The first was just before a01ff65f, and the others at it.

| | The earlier run | First | Second | Third |
|---|---|---|---|---|
| Current after, s | 17.3 | 29.6 | 26.7 | 24.0 |
| Cores that Weir's nodes used, of 32 | 25 | 29.4 | 23.5 | 26.6 |
| Cores that the machine's host withheld, as a mean of the whole benchmark | not known | 0.4 | 6.0 | 2.1 |
| CPU-s, over 32 cores | 13.5 | 27.2 | 19.6 | 20.0 |
| The office's CPU-s a GB | 19.5 | 32.0 | 26.4 | 26.1 |
| Wanted, for each byte | 1.23 | 1.47 | 1.38 | 1.35 |
| Handed over | | 0.25 | 0.03 | 0.10 |

The machine was full in all three, and their processor time alone rules out 15.9 s. A full machine also makes more work. Leaders and relays go on sending while the office lags, and a diode that turns away from a busy node causes hand-overs.
We do not know why the earlier run was cheaper. One chain took as long at 739031b8 as at 84efd57e, in three runs each in turn.

We suspected the code, and ran 14 backlogs of 0.81 GB (`--outage 2400 --running 30`) on both builds in turn. That was a wrong guess: the earlier build did not repeat its own 13.1 s and 19.5 CPU-s a GB.

| | fd3f0f81 | 84604ed4 |
|---|---|---|
| Current after, s | 30.7, 18.2, 19.6 | 17.0, 18.3, 18.8 |
| The office's CPU-s a GB | 57.5, 28.3, 27.8 | 25.4, 27.3, 28.9 |

## Forty gigabytes

At a tenth of rate and link, they took 403 s on 0.4 cores, for an aim of 400 and a bound of 331. The plant had stated 410. The bound counts the live data once, at 1.1% of the link.
By `weir plan`, the repeats of sealed spans get only 85% of it, since live spans, their echoes and their own repeats grow with the rate. That makes 377 s, and 388 with the 1.03 bytes that the office wanted for each.
A longer turn for the repeats of live spans would meet the aim, and slow the shortest outages. We did not try it.

## Not tried

| Change | It could save, CPU-s a GB |
|---|---|
| Packets as views of their upload, and buffers that are not cleared first | at most 0.36 at a gateway, and 0.24 at the first replica |
| Hashing a span while it is staged, in place of reading it back | about 0.2 at the first replica |

Neither would reach its aim alone.

## Wrong guesses

- **Two real runs of one and three hours had hung.** The benchmark let an outage that follows a history pass in real time. It now builds that outage too.
  At a 25th of the scale on a busy machine, 56 minutes then healed in 18.3 s, which misses its limit of 17.7.
- **The time left is right wherever the link is the limit.** On a link of 2.5 times the live data, an outage of 70 s healed in 171 s, within its limit of 210. But after 20 s, the office foresaw the end at 63 s.
  It now [allows for new data](time-left.md#the-last-rush-and-new-data).
