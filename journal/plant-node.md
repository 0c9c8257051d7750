# The plant node: what goes in the log, and what its snapshot is

## The problem

Three nodes must cut the same spans from one log, take writes on any node, trim the log every
minute, and bring back a node that has missed what was trimmed.

## Decisions

**Parse before the log.** Text in the log would be parsed three times, on the loop, and costs about
25 bytes a sample on the generator's lines against about 10 in a batch. A batch names a known series
by id. Ids come only from committed entries, so a node that lags merely sends some names again, and
no node ever has to ask the leader for an id.

The first version had a name table of its own behind a reader-writer lock (5ef00d6). The store's
catalog is lock-free for readers and already holds every name, so the table went (df67d7c), and with
it a second copy of 400,000 names and a lock that the loop could wait on. Only spellings with
unsorted tags are kept apart.

**The leader decides when; the log decides how much.** Ticks and seals by time are entries that the
leader proposes, so settings may differ between nodes. Ticks and seals by size (2 MiB, 384 MiB) are
rules of the state machine, because the leader's own proposal queues behind the writes that it
should bound, and is refused when too many wait. A seal entry carries the seal's number, so one that
is proposed twice closes once.

**The snapshot is the sealed spans, plus registers.** A seal's header has all that the state machine
needs. The sender's cursors, tokens and peer addresses are in no span. Considered: putting them in
each seal entry and trimming one seal behind (twice the log, and a token's revocation would have to
be repeated for ever); putting them in the span (token hashes would cross the diode). Chosen: a map
in which the later position wins, saved beside the store before each trim and sent to peers twice a
second. Merging needs no order, so there is no snapshot transfer of its own. The log restarts from
the checkpoint, not from the store's last seal, since a crash can fall between the two.

**A full disk refuses writes before it gives up history that is within the budget.** The disk may be
full for someone else's reason, and a 503 loses nothing.

## Bugs found

- *Fourteen plants sealed in the same second.* Seals were due an interval after they began, so plants
  that started together stayed in step, and so did their 42 office replicas: lag rose to 6 to 13 s
  once a minute in the full-size run. Each source now has a phase, from a hash of its name.
- *A catch-up that waited for ever* (simulator, about 1 seed in 5,000). A node had copied spans
  beyond the leader's trim point and wanted registers that far, but the one node that had them was
  restored from a backup. It needs registers only up to the trim point; entries supply the rest.
- *Back-pressure that could not end* (by reading, after a run with 30 MB requests). Applying paused
  on all live bytes, but only a further entry can close the open seal. Only closed seals count now.
- *"Nothing to close" while paused.* A paused leader's open tick is empty although followers have
  acknowledged writes, so its heartbeats claimed too much. It now goes through the log.
- *A delete that missed the office's older samples.* It named only series with a sample in the range
  at the plant, whose retention is shorter. It now names every series that matches.

## Building eight hours

`weir history` ran at 7.8M samples/s, with 40% of its CPU time on the one lane that merges seals and
6% in a store statistic that walked every span on each tick. With four seal lanes and a counter, 20
minutes of history (180M samples) took 4.5 s instead of 23 s. Ticks are as short as a real plant's,
since a sealed span records each row's tick and fewer would flatter its size.

## Ingest speed

A profile of all three nodes on the generator's lines: sealing 29%, encoding live spans 29%, HTTP and
parsing 17%, the loop 11%, the log 8%, the outbox 4%. The guess had been that parsing would lead. It
happens once, and the codec runs six times.

| Change | Before | After |
|---|---|---|
| Inflate with ISA-L instead of zlib, alone | 394 to 412 MB/s | 1,081 to 1,107 MB/s |
| The same, end to end (M samples a CPU-second, alternating) | 0.77, 0.77, 0.84 | 0.92, 0.76, 0.92 |
| Reserve a tick's columns, reuse a repeated timestamp, two seal lanes: one field a line | 0.94, 0.84, 0.87 | 0.90, 0.91, 0.96 |
| The same, several fields a line | 1.18, 1.07, 1.29 | 1.03, 1.14, 1.29 |

The last two rows show no gain beyond the noise of a machine at load 100 to 290. At load 50, before
these changes, one run gave 1.55 against VictoriaMetrics' 0.81, and took its 36M samples at 7.7M/s
with all three nodes on four cores. `peak` never came near that under heavier load, and its nodes
were mostly idle: eight collectors that each wait for a slow sync cannot fill them.

Followers have since stopped encoding: see [ingest-cost.md](ingest-cost.md), which also has quiet figures.

Memory under large requests, and the series limit, are in [plant-limits.md](plant-limits.md).
