# Reading at the board's points

[The board](board.md) records how much of each chain is shown, and [the directory](board-switch.md) moved onto it first. This page records how the replicas did.

## The problem

Nothing recorded what had been shown, so each read had a second replica confirm it and a third node note it, and each start went through a gate.
Each of the 15 pairs of six nodes stopped a chain when it died. A power cut with one dead machine stopped half of the chains until seven overrides. Three replicas that returned empty answered with no rows.

## What was done

| Before | Now |
|---|---|
| `QuorumRead`, with floors, pledges and inquiries | a read is the store's snapshot at the point |
| `Gate`, `Witness`, `Attester`, `Testimony` | nothing. An old disk lacks the point. `gated` only says that a replica has yet to reach it |
| `Dissent`, with a trial read every few seconds | another hash at the point, or a peer's spans that do not continue the store |
| a move stopped the old replica, and needed both others open | it needs one open replica, and ends once two that stay have the point |
| an override forced each gate | it is a command, which drops dead replicas and makes the chain inherited |

| Six nodes | Before | Now |
|---|---|---|
| Two replicas of a chain die, as processes | refused until two replacements and an override | no query refused, and new rows after 10.2 to 10.5 s in three runs, of which the planner waits 10 |
| Each of the 15 pairs, six chains, in virtual time | each stopped a chain | answers within 5 s, and new rows within 30 s |
| A power cut, with one dead and one old disk | overrides | no command |
| Three replicas lose a chain | 200 with no rows | 503 and `chain_lost` |

**What it costs.** New rows wait up to a second when the clerk dies, and need a quorum of keepers that can write. Before, two replicas with room were enough.
A chain whose shown rows are lost everywhere now needs an override before a ruling can give up its gap.

## The four rules that the board cannot keep

| Rule | How |
|---|---|
| A floor hides rows only once it has passed a barrier | A node adopts only such directories, and a replica serves a statement only once it has that statement's. The first version passed a barrier of its own for each floor, which then became needless |
| An override is an edit | `overrides` in the chain's record counts toward its ruling, and the edit makes the chain inherited. Lowering the point to 0 was simpler, but would have shown an empty chain until the next reports |
| No replica of an inherited chain is replaced | The planner needs an open replica and a chain that is shown. Only an override or `--force` drops one |
| A restore lowers the point | A backup has no board, so a restored office founds one, and inherits its chains. A chain that is put back under a living board is `lost`, and takes an override |

## Tails

A lone survivor can answer, but its point needs a second disk. Three ways to get one before the history is copied were weighed. Only the last was built.

| Option | Against |
|---|---|
| Put the newest spans in the pool | A file and a sync for each live span, and pools are copied between peers, audited and reported as left out |
| Let the store sync the spans that it holds behind a gap | The spans between the point and the new copy's start would need a second pull, beside the one that copies the history. Held spans may also be evicted |
| **A log of its own, filled by its own requests** | Each span is on that disk twice until the copy ends. A span is put together in memory, so the survivor holds back compaction while its point stands |

`tail_test.cc` drops every request for the history, so its result holds for any size. It also takes away the only whole replica, and finds all shown rows again by the tail.

## Wrong guesses

- **That a read may give its replica's lag, plus the time since that passed the point.** A replica that fills a gap leaps ahead by minutes in a moment. The simulator found lags of 0.3 s over rows that were 10 s old, in 19 of its 36 tests.
  Each replica now notes how current it was at each position, and otherwise goes by the point's own boundary.
- **That a withheld time should stay off the board.** After a ruling, queries still need the lower time that does hold, to answer for what came before the parting. The board gets it, and the read withholds it.
- **That a ruling may drop the board's time.** Reads then gave none for some milliseconds. The edit lowers it as the replicas do.
- **That a replica may judge itself by the board on its node's disk.** An old disk has its own old point, so it called itself open. Only a settled board counts, and only after a barrier.
- **That a lone replica's joining peers should count.** Its new rows would have waited for the whole copy when an office of one grows.

A ruling used to hold up all reads of its chain while it was pending, which a stuck replica could draw out. Reads now go on at the point, and wait only while a replica writes the break (`PendingRuling.HoldsUpNoRead`).
So a script that queries right after `new-lineage` may get the chain as it was.
