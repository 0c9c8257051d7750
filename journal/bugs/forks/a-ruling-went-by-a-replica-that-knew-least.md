# A ruling went by the replica that knew least

**Found by** `test_replicas_that_are_emptied_during_the_fork_lose_nothing`, once, on a machine at a load of 200. A ruling came 1 s after the second emptied replica had started.
It gave up a gap that the plant still had, and named no `needless-loss`. Sixteen more runs passed, and the logs were lost, so the cause was found by reading. It was then staged by holding back the copies between replicas.

**Cause.** A replica opens once it has what the chain shows, before it has what its peers hold behind a gap. It then takes the gap to reach the old history's end, which no restored plant has.
The leader chose one replica's view, and among equals the first. Staging showed three faces of this:

| What the chosen replica lacked | What `new-lineage` did |
|---|---|
| the spans behind the gap | It gave up a gap that the plant had, under `old-gap` alone |
| the old history's head too | It named no risk at all, and took the old history to end where that replica's knowledge did |
| the first held files, with no fork, under `gap_lost` | It went on after position 8,432, though both peers held all from 4,792 |

The second step of a ruling had the same flaw. It gave up whichever gaps it found, though the risks had been weighed earlier and with less knowledge.

**Fix.**

- The command waits until each replica has copied its peers' heads and pools, and has weighed them.
- What any replica knows of a gap counts. No break skips a sealed span that any of them holds.
- A pending ruling records what was accepted. Before each gap is given up, the same function weighs the risks again, and a new one drops the ruling.

The same reading found that a plant which had dropped the start of the gap counted as having none of it. The refusal now quotes a resend of the rest.

**Rejected.**

| Option | Why not |
|---|---|
| Only prefer the replica that holds the most | That one may be down at the ruling, and back before the break |
| Wait until all replicas give the same view | One with no room never would. Nor need they agree on which history came first |
| Warn whenever the plant may have any part of a gap | For a gap at the old history's end that is false: the new lineage brings those rows anyway |

**A wrong guess.** The first staging wiped two disks and held back only the pool, and passed. In virtual time the pull that opens the gate had brought the held files too.

**Left.** If the only replica that holds something is down until the break is made, its spans go to the pool and raise `spans_left_out`. The warning of `old-gap` says to wait for such a node.

**Tests.** `lineage/uninformed_replicas_test.cc`, `PartlyKeptGap.*`.
