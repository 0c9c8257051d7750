# The end of a catch-up: young layers are never left to the mixes

## The problem

At [full size](where-the-time-goes.md), only 45 to 71% of a backlog was solved when its last byte had crossed. The rest then took one path into the office, while the links had nothing more to give.
The sweep went through the whole window at one pace, and 18% of the repeats were mixes. So a turn left out 18% of the layers, young ones among them. Each of those blocked every old layer that it [rode on](riders.md), which doubled the share that came at the very end.

## What no order can do

- **What the mixes give comes last.** A mix over the layers just swept, or just ahead, is no better: an office that began to listen at any moment has fewer such mixes than unknowns until the end. Groups of layers that finish one after another are a plain sweep again, and a lost file then waits for a whole turn.
- **A second outage needs mixes.** If it takes a share g of a turn, and the mixes are m, the old layers that it took have come after g × 0.625 / m turns. For a quarter of a turn and the limit of 1.5, m is at least 0.105.
- **A rider cannot be unblocked twice for free.** If two disjoint sets of packets each give one young layer, they have one equation more than unknowns. So each further plain copy costs its whole size.

That leaves the share of mixes, and how much the riders block.

## The options

`link_sweep STARTS MIX_SHARE` runs the real order through the algebra alone, with 144 layers, spans that cross layers, and 0.2% of files lost. The window takes 79.1 s on the link.
"Left" is what an office that stores at 2.5 times the link's rate has yet to store at the last packet. Cells are the mean and the 95th percentile of 150 starts. Each row but the last differs from the first in one thing.

| Order | Link, s | Left, % | Stored after, s | 7 min | 4 h | Down again for 20 s |
|---|---|---|---|---|---|---|
| Young layers once a turn, 12% of mixes, the youngest ride 20 times | 79.9, 81.8 | 15.4, 22.8 | 84.8, 87.7 | 3.6, 4.5 | 52, 59 | 114, 119 |
| 14% of mixes | 79.9, 81.8 | 17.5, 25.8 | 85.5, 88.1 | 3.4, 4.0 | 50, 56 | 109, 116 |
| 10% | 80.0, 81.6 | 13.6, 20.2 | 84.2, 86.9 | 3.6, 4.7 | 55, 62 | 122, 132 |
| 8% | 80.1, 81.5 | 11.6, 18.9 | 83.7, 86.8 | 3.8, 4.8 | 59, 66 | 131, 158 |
| The youngest go plain twice | 81.5, 83.4 | 14.2, 16.7 | 86.0, 88.3 | 3.6, 4.5 | 53, 59 | 115, 119 |
| They ride 12 times | 79.9, 81.2 | 14.3, 18.7 | 84.4, 86.3 | 4.5, 5.9 | 52, 59 | 113, 118 |
| They ride 6 times | 79.9, 81.6 | 13.8, 16.1 | 84.2, 86.4 | 6.6, 9.4 | 52, 59 | 114, 119 |
| Half of the window is young | 80.0, 81.8 | 14.6, 20.4 | 84.6, 86.8 | 3.9, 4.6 | 45, 51 | 115, 127 |
| 12 times, and every 16th layer in place of every 32nd | 79.9, 81.6 | 14.9, 19.3 | 84.7, 86.9 | 4.5, 6.1 | 52, 57 | 113, 118 |

Chosen: 12% of mixes, which is where the second outage meets its limit of 119 s, and 14 rides. The worst start matters more than the mean, since the slowest of 14 chains counts.
At the worst start one of the youngest layers comes plain last, and blocks all that it rode on. So those layers have a place of their own in the sweep, which spreads them over the turn, and ride less often than before.

A pass leaves out 11.6% and not 12. A usual catch-up needs about one layer more than the window, and young layers that come round again too soon are wasted.

With the real sender and solver in virtual time, three seeds had 15.0, 12.4 and 15.8% left, and took 97.0, 97.1 and 99.1 s for a bound of 90.7. The old order took 97.0 with the first.
Most of that 7% is not the order's: the repeats of live spans take 3.5% of the link, and the tail 1.7%.

The sweeps take turns by whole layers. Interleaved by packets, each would leave some columns one equation behind the others.

## What it trades

Four hours take up to 59 s for a limit of 55, and seven minutes about half a second more than before. After the young layers' pass, three eighths of the link bring nothing new, so a catch-up that loses more than usual ends later than it did.

## The share of mixes on other links

It was the root of 9 over the copies of the data that the link carries, and 30% on a link with room. That gave a backlog of 40 GB on a gigabit 32% of mixes, though its office is no faster than that of 10 GB. It is now 11 over the copies on a full link.

A link with room keeps its 30%. With 12% the default budget healed a quarter of an hour in 56 s and not 34, and the office's forecast of the time left was off by 40%. That would have saved about 60 ns a sample, by estimate.
Its mixes now last half a turn, so the window is read for them twice in a turn and not five times.

## Two diodes

Two equal diodes took 64 s for a bound of 40, because their sweeps went in step.

| Option | |
|---|---|
| The second sweeps backwards | They cover each other's ground once they meet: from 0.5 to 1 turn, by where they began |
| The second begins half a turn ahead | Right at first. A difference of 1% in their rates brings them into step within an hour |
| The second jumps to its place whenever it has drifted | The layers that it skips are lost to an office that hears only that diode |
| **It begins ahead, and a sweep that comes too close sends mixes meanwhile** | Chosen. A mix is never wasted, so each diode alone heals as fast as before |

On real processes at a 25th of the scale, they now take 43.8 s, with every row compared.

Each part of the sweep keeps its own distance. The youngest has only three layers, so its phase counts the bytes that it is owed, or it would move in steps of a third.
Diodes whose turns differ by over 15% are left alone: the faster would send mostly mixes.

## What is left

- The hiccup carousel takes 1.8% of a gigabit, and the tail 1.7%. They are the next three seconds of the longest outage.
- A receiver with room for only a few spans cannot use a link without a tail, since old shards never come without riders. Letting the riders rest for one turn in four would mend that.

## A wrong guess

A test of a slow link failed after this change, and looked like bad luck. In truth the room that is kept for a second echo went partly to the hiccup carousel whenever that was small, and quicker first flights had made it so.
