# Reads failed while many chains caught up

**Found by** the project's own benchmarks. With no node down, 80 of 1,000 chains raised `chain_unreadable` in their first catch-up. So did some in one run of 14 full links.

**How it was traced.** `bench/national.py --chains 400 --cut 15 --office 6 --outage 240` repeats it on six cores. Every office loop then runs or waits for a core all the time, so each message waits there.
Half of the loops' time went to the chains' ticks, and little to reads. The alarms showed three replicas at three positions. The last heard both others, and those heard nobody.

**Cause.** A replica that is behind holds a peer's question for half a second, in case it catches up, and answers at its next tick. The reader gave a question up after one second, and threw a later answer away.
So a round trip of under half a second was enough to lose every answer of such a peer. The middle replica needs just that answer. Without it, it waited to reach the first replica, and did not ask again.

**Fix.** An answer counts for as long as its read lasts. A peer is still asked again after a second, so there are no more messages than before.

**Result.** Both builds ran side by side for 90 s, with 250 chains each on seven shared cores. All 250 raised the alarm without the fix, and 3 with it. That is one run, in which the second fleet started 12 s later.

**Not built.** Letting peers' messages overtake a loop's other work. A reply could then overtake a task that was posted before its call, which no simulated run has tried.

**Still open.** A read needs two or three round trips within 3 s, and a witness must answer within one. An office that is so short of processor time that a round trip takes a second still refuses reads, and says so.

**Cost.** None measured.

**Tests.** `QuorumRead.ReplicasAtThreePositionsAnswerThoughMessagesAreSlow`, and `QuorumRead.KnownBugMessagesThatTakeOverHalfASecondFailEveryRead` for what is open.
