# Four checks had been loosened on the way to 0.4.0

**Found by** reading the history. Two of them hid faults.

| Check | Had become | Now |
|---|---|---|
| `RepeatsThatASlowDiskHoldsBackShowInTheStatedCatchUp`, with lanes of up to 2 s | 8 s | both. It passes unchanged |
| `DoesNotGoBackAtARulingForARestoredPlant`, with one exact time | a range, which was 8 s wide just after the ruling | exact at each read: the old time until a span of the new plant shows, and then that span's |
| `APowerCutOrAFullDiskCostsOnlyTime` | the test itself removed the torn spans from the shelf | as first written |
| The simulator's one turn with no room for packets | no room for finished spans only | also no room for packets, on all nodes but one replica, and a story `full_cache` |

## Torn spans were cancelled out of mixes

An office node never syncs a cached span that the replicas have, and only a gateway checked its cache after a restart. So after a power cut, the solver could use torn bytes.
No wrong span was stored, since each is verified, but the mixes were spent. The solver now checks each span that an earlier process left, before it solves the first mix.
It does so only when a mix waits, and then it is about to read those spans anyway.

## A full disk where files land stopped a catch-up

Up to 0.3.0 the landing node passed packets on from its memory. Since one node solves each chain, it dropped them if its disk was full, though every replica had room.
A diode that knows one host could then heal no gap. Such a node now asks the chain's replicas in turn. One that has just found itself full refuses, so no file goes round.

| Step | Seeds of `full_cache` that failed |
|---|---|
| Pass the packets to a replica that has reported | 8 of 150 |
| Keep in memory a proof that found no room, since its packets may find some later | 3 of 400 |
| Ask the replicas of the placement, since after a restart none has reported yet | 0 of 400 |

The second step also left out one staging: a restart while packets still seek room in an office that is slow too. They are in memory then, which is a stated limit.

**Tests.** `Backlog.AFullDiskWhereItLandsIsAnAlarmAndCostsNoPacket` and the three after it.
