# A write that got no answer expires

## The problem

Freeze a plant node, send it `rev=1`, give up after 5 s, and send `rev=1` and `rev=2` to another node. When the
first node wakes it reads the request from its socket and saves it, and the value goes back to 1. The manual's
own advice to retry led there. `tests/test_late_writes.py` fails on fe9868f, with a leader or a follower frozen.

## What has to be bounded

The first guess was the time of the commit. That cannot be bounded: a deposed leader's entry may be committed
by a successor an hour later. It need not be, either. An entry's hash fixes all that precedes it, so once appended
it is either dropped, or committed ahead of every request that was sent afterwards. Only the *append* needs a
deadline, and one comparison in `Leadership::append_pending` is the whole enforcement. A pause between reading
the clock and appending is harmless, since all that precedes the entry had come in before the reading.

| Where a write waits | Options | Chosen |
|---|---|---|
| The socket of a frozen node | Drop it if the client has closed: misses a client that leaves the connection open. `SO_TIMESTAMP`: a wall clock, and hidden under TLS. `TCP_INFO`'s age of the last bytes received | `TCP_INFO`, asked before the first read, since reading reopens the window and makes old bytes look new |
| Between follower and leader | A time to live: blind to time in transit. Wall clocks: may be wrong. The log's time: after a restart in an idle plant, a follower's is hours behind. The leader's monotonic clock, bounded from below by its messages | The last. An error can only shorten the life |
| After an early 503 (the node fell behind, or stopped) | Call it unknown for 4 s more; hold the answer until the write has expired | Hold it, so that every 503 means the same |

The life is 4 s, which leaves a client of 5 s a second for its upload. Upload time does not count, or a large
body on a slow line could never be saved. Time for which [the node holds it up](history-checker.md#a-handshake-that-gave-a-write-a-second-life) does count.

Dropping every request whose client has hung up would silently lose all data of a device that connects, sends
and leaves. So a connection's first request is served, if it is read within 0.5 s of connecting.

## Short stalls add up

At first the node counted its own stalls in an upload, and only those of 0.5 s or more, since a TLS read also waits for the rest of its
record. Sixteen stalls of 0.35 s then passed for a slow client, and a write was saved over 6 s after it was sent. Now the sum is taken the other way round:
the socket adds up the time in which it had nothing to read and the bytes had yet to arrive, below TLS. All other time is the node's.
That needs no threshold. A read that finds its bytes there asks nothing, so a small request makes three system calls to be read, where it made six.

## A client that has gone

A node looked for a closed connection once, before it proposed the write. If it then had no leader, the write was saved by the next one,
up to 4 s after its client had hung up. Now the log asks again each time that it offers the write to a leader, unless the handler looked in the last
5 ms. A write whose client has gone is offered as expired, since a leader takes each node's serials in order. A thread that polls and
cancels was rejected: after a freeze, it would race the loop.

## What stays open

- A write that has left for the leader cannot be recalled. If its client gives up in under 5 s, or its connection breaks without a word
  reaching the node, it has the rest of its 4 s. A shorter life for each hop would fail large writes on a slow network.
- A proxy, or TCP's retransmission after a partition, can deliver an old request as new. Only the close that
  follows gives it away, and that may come a round trip too late. The same goes for a virtual machine whose clock
  stood still. Closing these takes a deadline or a sequence number from the client, which line protocol lacks.

## Evidence

With the leader's comparison removed, the log's simulation fails within its 200 seeds. With the wait in the
socket ignored, 7 of the system simulator's first 100 seeds fail. Both are planted bugs now. The checker's
sound history used to have a write that took its place after its own 503; that is now a violation, `revived`.

The test on real processes once got a 204 from a node that it had frozen. The test was wrong: it wrote straight after sending SIGSTOP, and a process's threads
stop only some time later. With 48 busy loops on 32 cores, 190 of 330 such writes were already saved while the node stood still. When the test first waits for
every thread to stop, none of 192 was.

The main job's test also raced a signal against the program, to kill the sender inside a file, and once failed to catch it for 120 s. A file is staged for less
time than SIGSTOP takes to reach its writer. With the released program, the test saw the file in 150 of 150 tries, and the signal was in time in 2. With both on one
core, 18 of 25 looks of 2 s saw no file at all. So success rested on the scheduler, though the failed run itself cannot be replayed.

A lease on the staged file would have held the sender in `open`, but Weir opens with `O_NONBLOCK`, and the write merely failed. Now a preloaded `rename` cuts the
staged file in half and kills its own process. That strikes every time, and only in a real diode file, where the old way also accepted the outbox's probe.
