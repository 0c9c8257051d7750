# A collector that loses nothing

The collector read only PMUs, and kept its lines in memory. Restarted while the plant was down, it lost 500 of 700 frames, and the office showed `live`.
Breakers and meters speak IEC 60870-5-104 and Modbus, and an RTU forgets an event once it is acknowledged. So the collector needed a disk before it needed protocols.

## Live values first, and still one order

After an outage, live values should not wait for an hour of backlog. But a line that replaces another must be saved after it.

| Option | Why not |
|---|---|
| One queue | Live values wait for the whole backlog, and for any old line that the plant holds back |
| Send live lines at once, and again in their turn | Each is saved twice, and the office can show an older value after a newer one |
| Split by one time: all that is later than the backlog's newest goes first | One device whose clock is a minute ahead sends everything to the back |
| **Sort each line as it comes, by the latest waiting time of its own key** | Chosen. A line that replaces nothing may go in any order, and the others keep theirs |

The latest times are not stored. After a restart, one time stands for all keys, which is exact and only slower if a clock is ahead.

Both logs are the plant's record log, which already survives torn writes. Its price is that room comes free only at the start.

A seeded model with power cuts found two faults of the first version, neither of which a plain restart shows:

1. If the note of progress could not be written, sending went on, and a restart then replayed a line after its replacement. A late line now waits for that note.
2. A request whose outcome was unknown came again in smaller parts, and the first part undid a value of the second for a moment. No parcel of a request now replaces a sample of another. The queue in memory had that fault too.

A tester then found two more. With its disk full, the spool could not note its progress, forgot it at each failed append, and never drained. It now counts the disk's room, keeps its progress in memory, and holds a small reserve.
And a request that a proxy held undid a later correction. Requests now carry tickets, and late lines wait until an unanswered ticket has run out. Making all lines wait, as `weir load` does, would stop live data for seconds at each lost node.

## Events

An event keeps the device's millisecond, and further events in it get the next nanoseconds. A device repeats the frames whose acknowledgement it missed.
Starting the count anew with each connection would let a repeat overwrite an earlier event of that millisecond, and going on would save it twice.
So the last events are remembered, and identical ones at the start of a connection are passed over. Comparing whole frames was not enough, since a device may pack its events anew. A test with a full spool showed that refused events must give their nanoseconds back.

Across a restart of the collector that memory is gone. Giving each run its own range of nanoseconds would then keep both halves of a bounce, but would double every repeated event, which is far commoner. It was not built.

## A dead value must end

A lost device gets the quality `invalid: no connection`, which `trend` already heeds. A killed collector writes nothing, so the drafted `hold` is two interrogations, and not `forever`.
The office has the collector's state as samples. It raises no alarm on them yet.

## Threads

Each device has a thread, and blocks until its lines are synced. One sync serves all of them, at most every 20 ms. A poll loop would need fewer wake-ups, but libmodbus blocks, and the figures below do not call for it.

## Figures

`bench/collect_rtus.py --outage 60` has 200 RTUs of uneven rates, and a plant of three nodes. A value and its quality count as two samples. Every acknowledged value was saved.

| | Target | Measured, once, at a load of 160 on 32 cores |
|---|---|---|
| 150,000 samples/s | one core | 0.27 cores and 81 MB |
| Emptying an hour's spool, beside live data | 300 s | 340 s, scaled from 5.7 s for a minute's |
| A minute's spool | | 347 MB of text, 38 MB on disk |

libFuzzer found nothing in 1.3 million runs on the frames of IEC 104, and 240,000 on point lists. The tests use Scapy, tshark and libmodbus's server as peers, and lib60870's example server was read once. No real RTU or public capture has been tried.
