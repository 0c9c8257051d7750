# The time left of a catch-up

The status extrapolated the plant time still missing, and showed 23 s with 317 s to go. With the overlay that measure is worse still:
in an 8-hour catch-up it had fallen by 2% at four tenths of the way, and by 24% at eight tenths.

So the estimate starts from the plant's stated time. If packets queue in the office, the bytes that the link brings in that time are the
work, and the replica's recent rate is the pace. The status shows the second quickest replica, since a read needs two.

All runs are of real processes on one busy machine, once each. The error is that of `bench/fleet_local.py`: the worst from a tenth of the way
on, as a share of the true time left, where the last fifth counts as a fifth.

| Case | Estimate | End expected, and true | Error |
|---|---|---|---|
| 8 h, default budget | the budget, since the outage was just over its last step | 600, 446 s | |
| 2 h, budget of 150 s | one turn | 119, 110 s | 0.41 |
| | **0.94 of a turn**: the last stripes are whole before their parity comes | 112, 111 s | 0.07 |
| A stall of 4 h, 50 Mbit/s | from the bytes unsent now; they fall late | 90 at half way, 60 s | |
| | **from the most that were unsent** | 59 to 60, 60 s | |
| Peer ports of 20 Mbit/s | leaving out a third copy, which overtook the second | 123, 55 s | 5.8 |
| | **counting it**; another load | 110 to 143, 137 s | 0.23 |

The factor 0.94 was fitted to the first two rows, so the third is no independent check of it.

Two cases miss 20%. A slow office's rate wavers, and before the last two changes the error in catch-ups of 40 to 70 s was 0.5 to 1.8. And a short outage
heals anywhere between its own bytes' time and its step's, as the phase falls: 7 minutes took 8 s where 32 were shown. Counting bytes
against the missing plant time was considered for that and not built, since a wanted packet need not be a useful one.
