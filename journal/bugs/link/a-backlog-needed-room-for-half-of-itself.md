# An office with room for under half of a backlog needed a resend

**Found by** the simulator, and then by a test of its own: a backlog of 90 kB, with `office.spool_max` at 40 kB, halted the chain.

**Cause.** The sweep sends old shards only with young ones riding on them. A node that is short of room drops the young spans, so it could never solve the old ones.

**Fix.** The pass that [outages in a row](two-close-outages-halt-a-chain.md) need goes on through the window. It is plain and in order, so an office needs room for only a few spans.
The alarm `packets_dropped` is still raised, and such a catch-up may take two thirds of `budget.outage` or more.

Keeping the thin mixes next to the gap, with their riders, was not built. It gains a quarter of the room in every two turns, so with little room it is slower than new data.

**Cost.** The pass takes about 1.6 more copies of the data.

**Still a limit.** A full link of under about 50 times the live data has no such pass. Its repeats are mostly mixes, which give nothing until all have come, and so need room for the whole backlog.
Its window now lasts for three outages, so the chain heals without a resend if room is made within two.

**Test.** `NoRoom.ABacklogHealsWithRoomForOnlyAPartOfIt`. `RoomForFourSpans.KnownBugALinkWithoutATailNeedsAResend` is expected to fail.
