# Refusing plants up to release 0.3

## The problem

Those plants sign packets and no spans, and send XORs and Reed-Solomon parity. So there were two solvers behind one interface, and a second way through a gateway, with its own queue and request.
All that served only to keep old programs running. But `weir export` wrote sealed spans as terms, so every import went through the old solver too.

## What was chosen

Commit 8da5c43a deletes both. An export now has plain slices. `piece_of` reads a packet of one data term as a run of one span's bytes, which is all that an old export needs. `tests/test_old_plants.py` imports what four releases' own programs wrote.

| Left on a disk | Becomes |
|---|---|
| an unfinished span in `partial/` | a growing span, shard by shard |
| an office's `queue/`, and old files in its `deferred/` | their live spans and plain shards are taken |
| a gateway's queue for an office | stays, with an alarm, until an operator moves it to an office node's `deferred/` |
| sums and parity in any of those, and `unsolved/` | dropped. The upgraded plant's repeats, or a resend, bring that data |

| Option | Why not |
|---|---|
| Keep a small solver for stored sums | Those in `unsolved/` wait for packets that only an old plant sends, and never combined with slices. Those in a queue would need the office's window to be fetched, which is most of the old solver |
| Leave the export's format alone | It would have worked through `piece_of`, and an office of 0.4 could still import it. But then the sender would cut sealed spans in two ways for good |
| Park old files in `too-new/` | Each start would read them all again, for nothing |

## A wrong guess

We expected no other test to move. But listing `too-old/` at each start drew one more random number, and two tests in virtual time failed.
One showed a real fault: any change of the directory made a drained node `draining` again, which 2fd8ac29 mends. The other, a catch-up on a WAN of three times the live data, takes 41 to 42 s on five seeds for a limit of 42.
Its first 8 s move almost nothing, because live spans are held back only after 5 s. That is still so.
