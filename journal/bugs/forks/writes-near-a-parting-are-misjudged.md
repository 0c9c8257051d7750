# Writes near a parting are misjudged

**Found by** reading [the design](../../partings.md). After `new-lineage`, a saved write of the new history could lose to the old one, and a write that
was never acknowledged could overrule a correction. A plant that was resumed with its memory could fork its chain again after the ruling.

## Fixed

**An equal value passed for a repeat in the whole doubted stretch**, which is as long as the plant went unheard. Once the new spans are there,
their hashes place the parting to the tick. Past it, both histories have a write only if its request was under way then. So values are now compared
for 10 s from there, and no further. Breaks of earlier releases keep the old rule, so that their marks hold.
Resolving a span costs a binary search more. Test: `AmbiguousWrites.AnEqualValueLongAfterThePartingIsNew`.

**A late file of the old history forked the chain again**, since it had the followed plant's epoch and a head that the office had never seen.
Its manifest also has landmarks. One from after the parting that the old lineage has proves it to be old, and its packets are dropped with it.
If only that history goes on, the fork still comes back. Tests: `src/office/lineage/replay_sieve_test.cc`.

## What no rule can fix

In each row the office gets the same bytes in both runs, and the runs need opposite answers. Only the plant's clients know which it was.

| The files show | One run | The other |
|---|---|---|
| Old: 5, then 6. New: 5, within 10 s of the parting | One request was in a socket at the snapshot, and both histories took it. The answer is 6 | A second client wrote 5 to the resumed plant. The answer is 5 |
| Old: an election, then 6. New: 7, then an election | The leader was deposed with 7 unacknowledged, and the backup is of its disk. The answer is 6 | The old history is a clone, and the original acknowledged 7. The answer is 7 |
| Heartbeats from a point of the old history | Replays of an idle time | A resumed plant that has written nothing |

In the second row the office goes by the time between the elections: under 5 s it takes the first run, and otherwise the second. A close clone
and a leader that was paused for long are therefore both misjudged. Spans would have to carry each entry's commit to tell them apart, and a leader
that dies just after acknowledging has not recorded that yet. The third row ends with the plant's first write.

Each has a test named `KnownBug...` in the two files above.
