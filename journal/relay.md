# The relay, and what its sending side may know

**Problem.** Every test of the link runs through the relay, so a leak of the office's state into it
would quietly turn Weir into a two-way system, and a slow relay would be blamed on Weir.

**The model is separate from the moving of files.** `Diode` has no clock and no I/O, so the simulator
gets the same faults from a seed. Files carry a function that loads their bytes, not the bytes: a
40 GB queue lies in unlinked files on disk, and truncation and corruption wrap that function.

**A cap pushes back; nothing else does.** With `mbit` set, files stay in the outbox until the wire
can take them, as at a real diode. A relay that swallowed them into a queue would hide the one signal
that the sender may use. A blackhole's files also take their turn on the wire: dropping them at once
would let a sender tell a blackhole from a working link by its speed. For the same reason
`files_out` counts what left the diode, not what the office took, and the far end loses files rather
than slow the near end.

**Replays come only from delivered files.** Replaying what a blackhole ate would heal a gap that a
test expects to stay open.

**Finding an office node that answers.** Considered, not built:

| Way | Cost when a node hangs |
|---|---|
| one node at a time, with a timeout | every file waits out the timeout once; a short one fails large files |
| round robin | a sixth of all files wait, and files overtake each other all day |
| every file to two nodes | none, but twice the office's intake all day |

Built first: the first node got every file, and the next a copy if there was no answer within 75 ms plus
the bytes' time, or if a file had waited 25 ms. That hid a hung node almost entirely, but no real diode does it: a busy
node's files went to the others, which flatters an office that must take a chain on one host.

Now the relay has one node at a time, with up to three uploads once a megabyte waits. It turns to the next on a refusal, or
after 750 ms without an answer plus the bytes' time, and comes back when a trial copy is taken. With `bench/relay.py`, two
alternate runs each on a busy machine, where the Python on either side set the rates:

| | Copies to the next node (fe9868f) | One node at a time |
|---|---|---|
| 100 kB files, p99 | 2.1, 9.0 ms | 2.6, 5.9 ms |
| flat out | 2.7, 1.9 Gbit/s | 2.5, 2.1 Gbit/s |
| cores at about 900 Mbit/s | 0.19, 0.23 | 0.19, 0.22 |
| longest delay when the first node hangs | 94, 158 ms | 785, 768 ms |

**Ports in the demo.** Asking the kernel for port 0 gives an ephemeral port, which any outgoing
connection may take while its node is down for a test. The demo takes blocks of 40 ports below that
range, and listens on each block's first port so that parallel demos keep off each other.

**A leak that was found.** The far end walked its whole line of undelivered files for each new one,
under the lock that the near end also takes. With the office hung and a large replay, the relay stopped
answering uploads: the office's state, visible to the sender. It now looks only at the oldest 64.
