# Passing a stalled upload

## The problem

The sender wrote one file at a time. On separate machines, [the slowest marks](separate-machines.md#where-the-lag-goes) waited for an
upload that TCP had stalled for 200 ms or more. The stall also looked like a slow link, so three of 14 plants slowed their
carousels, and one took 653 s to heal 8 hours. A dead connection stopped a chain for the whole 60 s timeout.

A *lost* file costs less than that: the next one echoes its live span, 72 ms later.

## Options

| Option | |
|---|---|
| Pace the socket, or change TCP's congestion control | tried without Weir: 5 and 12 stalls in 8,900 files, against 5 |
| Give an upload up early, and repeat it | not built. A diode may hold a request on purpose, and a slow link would never finish a file |
| Send the same file twice | not built. It doubles the bytes just when the link may be short of them |
| The next file always leaves on time, on a second connection | built: 1c5c878 |
| **The same, once the upload has taken twice as long as usual** | built: e9ac7f3 |

The second connection also answers a question that the [gauge of the link's rate](outbox-pacing.md) could not:
whether the link is slow, or one connection. If a later file finishes first, the
delay was that connection's and not the link's, and it is not counted as a queue. Only HTTP outboxes have one. A folder does not
stall this way, and FTP and SFTP accounts often allow one session.

## Figures

Ten one-node plants at 150,000 samples/s, ten relays and three office nodes, each on its own VM, with 200 Mbit/s of traffic on each link.
The plants were restarted with each sender in turn. Each run has 11,000 or 17,000 marks. The rule that was kept is not in this table.

| | One connection | 1c5c878 |
|---|---|---|
| **The network as it was**, 90 s: lag p99 of the median chain, ms | 186, 166, 180 | 155, 176, 145 |
| of the worst chain | 214, 252, 220 | 277, 212, 275 |
| marks over 250 ms | 0.31, 0.25, 0.14% | 0.36, 0.13, 0.21% |
| **Plants lose 0.5% of packets**, 60 s: median chain | 238, 240, 218 | 146, 170, 167 |
| worst chain | 311, 306, 469 | 200, 235, 263 |
| marks over 250 ms | 0.84, 0.91, 0.80% | 0.17, 0.19, 0.31% |

These machines stalled less than the earlier ones, and without added loss there is no gain to claim: the worst chain was worse in two
pairs of three. With loss, a quarter as many marks are late.

## What went wrong

**The first rule hurt a slow link.** The guess was that a second upload does no harm there, since the gauge would see the longer
queue. But a diode that is full refuses files, and a refused file's number was spent once the next had left, so the
office raised `loss_over_budget` for files that were never lost. One run each, with `link.mbit=1000`:

| Lag p50 and p99, s | One connection | 1c5c878 | e9ac7f3 |
|---|---|---|---|
| a link of 100 Mbit/s | 0.18, 0.34 | 0.12, 0.27 | 0.12, 0.32 |
| 40 Mbit/s | 0.17, 0.34 | 0.12, 0.23 | 0.12, 0.32 |
| 20 Mbit/s | 2.8, 6.5 | 3.0, 7.0 | 2.8, 6.3 |
| refused uploads at 20 | 5 | 51 | 3 |

**At 20 Mbit/s, lag never stopped growing**, with any of the three. The floor under the allowance, the rate that the gauge permits, was suspected, wrongly. Echoes are planned
from a mean of the allowance, and that mean moved by one tick for each file. When files took seconds it hardly moved, so each
file echoed five earlier ones and was longer than the last. Since 882d0f6 it moves by the time that the upload took. Median lag in
five stretches of 40 s went from 0.76, 1.8, 2.9, 4.0 and 5.0 s to 0.75, 1.4, 0.12, 0.11 and 0.12 s. At 40 Mbit/s nothing changed.

## The whole job

Three-node plants, 14 chains, on 98 machines and then 62. Each column had other machines, so this is no alternating comparison.
The first two are of senders with one connection.

| | 50b12a5 | fa51c18 | 12685b1 |
|---|---|---|---|
| Current after 8 hours, s | 538 to 544 | 538 to 548 for 11 chains; 573, 584, 653 | 535 to 541 |
| Current after 90 minutes on a budget of 112 s | | 95 to 106; one 133 | 95 to 99 |
| Lag p99 into six nodes in three stretches of 100 s, ms: median chain | | 240, 247, 263 | 207, 209, 226 |
| worst chain | | 416, 680, 555 | 335, 321, 367 |

The worst chain's plant did not have the most retransmissions, so its tail is not explained. At 12685b1 one other plant still
took its link for a slow one, for over a minute. Its uploads were not traced.
