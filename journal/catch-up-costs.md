# What stops a catch-up's last targets

## The problem

Fourteen backlogs of 1.11 GB took 17.3 s, for an aim of 15.9. Eight hours through a gateway took 90.5 s, for 90. The leader, the gateway and the replicas all cost more than their aims.
Neither run had been profiled. We profiled smaller ones, and **changed nothing**: every gain below is an estimate.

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

- **The leader.** TLS, TCP, the hash, the reads and the products come to 1.27, with no copy and no other work. So 1.1 needs a link without TLS, or a weaker code.
- **Its reads** were 1.8 and 2.0 bytes for each one sent, and are 2.5 with a whole window. [Riders](riders.md) cause that. Without them it read 1.5, and an hour's outage took 40 s in place of 19.
- **The gateway.** TLS, TCP, the hash and the products are 2.15, and its files 1.45 without the first touch. That leaves 0.4 for what now takes 1.6. It writes 1.56 bytes for each, since mixes wait in a spool, which keeps its memory at 410 MB.
- **A replica.** The second and third wrote 1.01 bytes for each, which meets 1.2. The second needs 2.3 CPU-s without the first touch.
  The first also checks the proof and sends the span on, and its TLS, TCP, hash and reads alone are 1.96. The benchmark's 3.04 bytes written for it include the two copies that it sends under TLS.

## Where the time goes

In the second run, three chains were current after 13.4 to 14.7 s, for a bound of 9.1. These are the cores in use:

| | In the first 8 s | In the 5 s that follow | The peak, times 14/3 |
|---|---|---|---|
| The office | 0.9 to 2.4 | 2.2 to 3.3 | 15 |
| The leaders | 0.6 to 0.9 | 0.8 to 1.2 | 6 |
| The relays, which stand in for diodes | 0.8 | 0.6 | 4 |

So even three chains leave only 1.2 s of the 15.9. The office took 1.17 bytes off the link for each that it lacked, which needs 10.6 s, and its work peaks after that, when the waiting mixes are solved and stored.
Fourteen chains need about 25 cores at that peak to keep the same pace, before the load generators. The run of 14 used 25 of its 32 on average, and its office paid 19.5 CPU-s a GB where this one paid 13.9.
That points to the one shared machine, of which plants and relays take two fifths. Only separate machines can prove it.

The gateway's run took 28.4 s, for a bound of 19.8. The gateway's work peaked at 1.9 cores after 20 s, and the first two replicas' after 26 s.
So the last 8 s went to solving what [riders](riders.md) leave for the end, and to passing it through two more nodes. Fewer riders would shorten that, and lengthen the outages of one and three hours.

## Not tried

| Change | It could save, CPU-s a GB |
|---|---|
| Packets as views of their upload, and buffers that are not cleared first | at most 0.36 at a gateway, and 0.24 at the first replica |
| Hashing a span while it is staged, in place of reading it back | about 0.2 at the first replica |

Neither would reach its aim.

## Wrong guesses

- **Two real runs of one and three hours had hung.** The benchmark let an outage that follows a history pass in real time. It now builds that outage too.
  At a 25th of the scale on a busy machine, 56 minutes then healed in 18.3 s, which misses its limit of 17.7.
- **The time left is right wherever the link is the limit.** On a link of 2.5 times the live data, an outage of 70 s healed in 171 s, within its limit of 210. But after 20 s, the office foresaw the end at 63 s.
