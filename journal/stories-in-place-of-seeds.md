# Stories in place of seeds

## The problem

Any change to a protocol gives each of the simulator's seeds another course. Three things followed from that.

- Six seeds had been pinned in tests, each because it once showed a bug. Nothing checked that they still staged those bugs.
- Five failures had each been seen once, and were gone after the next change, with no cause found.
- Four of the seven bugs that were planted in the window code were not shown to be found. A window was a few kilobytes, so its plain sweep healed everything, and no world needed a mix.

## Options

| Option | Outcome |
|---|---|
| Search for a new seed after each change | Not done. A case that one seed in 3,000 stages costs over half an hour of processor time to find again |
| Stage each case by hand in a unit test | Done wherever the cause is known. It cannot find the next cause of the same kind |
| Name the draws that matter, and let a **story** fix some of them | Chosen. Each story lists the marks that prove its case to be staged, and its test fails without them |

A third copy was seen to wait in none of 400 ordinary seeds. Its story showed that 234 times in 12 seeds.

## What the failures were

| Seen | Cause |
|---|---|
| Replicas showed different rows after a ruling | A gap that was given up ended inside a sealed span. The first fix kept such a file in the pool, but one could also come from a gateway or a peer. Now the reader hides those rows. Cutting the file instead would have had to guess how many series existed at the cut |
| A ruling never ended | Two causes. An era that begins past a gap counted its seals from zero, so sealing seemed far behind. And a pooled run of live spans was judged by its last span, so rot in an earlier one was offered for ever. The second was found by reading, since its seed no longer replayed |
| A fork came back after each ruling | Two causes. A span whose head never came had forked the chain, and a ruling can set aside only heads. And a head that ended inside another history's sealed span was never compared with it |
| Replicas stayed at their gates | Gates compare epochs, which a resumed plant keeps. Now a replica gives way to one peer that has served another history. The first try went by the position that the peer had *agreed* on. A test showed that a gated replica's agreement counts there too, so the served history could have lost |
| `complete_through` passed a missing write | Probably a resumed plant's heartbeat; the seed no longer replayed. The check against that went by log time, which stands still in a snapshot, and it forgot the heartbeat at a restart or a fork. Each of the three holes now has a test |
| An idle plant's last spans came late | The first guess was the new leader's cursors, since it showed "sent 12". In fact a stall had left the sender's allowance at its floor, so no echo left |
| A slow office lost a span within one turn | Not found again in 150 worlds of that story. At the time, packets that two nodes had begun to solve were not brought together, and a slow node causes just that. A neighbouring story showed that parked uploads still were not |

## Planted bugs

Each bug used to cost a build. Now all are planted at once, each behind a switch. A failing seed is run again with the switch off, so that a real bug cannot pass for a planted one.

With writes of up to 3 kB and 30% loss, a catch-up needs its mixes. The seven bugs in the window code are then found within 1, 1, 2, 3, 9, 38 and 69 seeds.
Three bugs in the witnesses survived 150 seeds of deaths and restores at random, so that case is now staged step by step. They are then found within 5 seeds.
Those figures were taken before thin mixes. With those, mixes that all had one seed survived 400 worlds, until the model of a receiver counted every mix as new.
Showing the rows of a gap that was given up survived 400 worlds too, so only a unit test guards that.
