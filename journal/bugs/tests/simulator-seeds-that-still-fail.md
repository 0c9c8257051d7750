# Simulator seeds that still fail

**Found by** 20,000 new seeds, run after the link's fixes. None showed lost packets, a chain that a slow diode's old rate held back, or lag in the calm, which earlier runs had. These failed:

| Seeds | What | State |
|---|---|---|
| 5 | A read at position 0 was given the `complete_through` of a later position | The time is now taken with the pin |
| 3 | A ruling named no risk, and left out a position of the original plant | [Mended](../forks/replicas-differed-on-which-history-was-the-rival.md) |
| 1 | A chain with a second history showed too low a lag | [Mended](../clocks/a-heartbeat-hid-an-outage-from-the-lag.md) |
| 1 | A plant whose leader had two damaged files did not settle in 30 s | Probably as seed 115, below |
| 1 | The office was still catching up after 60 s | [Mended](../link/resends-waited-behind-second-passes.md) |

Any change gives a seed another course, so each cause has a directed test instead.

Of the next 20,000 seeds, four failed on rulings, for causes that have since been mended. Of the 20,000 after those, one [lost packets in a restart](../link/packets-were-withheld-on-several-nodes.md).
In a further run, one seed had [two leaders within a lease](../plant/a-restarted-node-elected-itself-within-a-lease.md). Both are mended.

At 26e80e1, two of 8,000 seeds failed. In seed 14000449 a replica that was joining held the dismissed history, which is mended. In seed 14005949 [one whole turn left a gap](../link/one-turn-left-a-gap.md), which is mended too.

`CatchUps.EachRarePathIsTaken` once went from 11 s to 57 s, which was chance. It runs seeds until it has seen each path, and the rarest come in a few worlds of a hundred. In each 100 worlds, before and after,
a parcel was set aside 5.2 and 4.9 times, and the office restarted within a turn 4.9 and 4.1 times. A later change took the test back to 14 s.

Seed 115 failed with "the plant does not take writes again", though it took them. Full disks had made two nodes drop old files, and two of those then rotted on the third, behind a sound one.
The check wanted a read of everything from each node, which can only be refused there. Dropping the sound files too, as 0.2.0 did, would destroy last copies that the office may still ask for.
So the check now takes a saved write, a refusal for damage and a full read of the later requests from a node whose every damaged file is such a last copy, and a whole read from all others. [That refusal is right](../plant/damaged-last-copy-was-promised.md).

At 50ddea9, one of 20,000 seeds failed. In seed 82000703, full disks had made two nodes drop a file that the office lacked, and the third node's copy rotted. Those rows were then nowhere, and the chain halted with `gap_lost`, which is right.
The simulated operator accepts a loss only once all three nodes have dropped files, so it never ruled. That check is unchanged.
