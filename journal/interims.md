# Saving writes beside a dead node

## The problem

A plant loses power, and one machine stays dead. The other two wait at their gates, and refuse every write until someone drives there: 540 million samples an hour.
They cannot simply go on. Say that B was cut off, A and C saved a write, A's disk was put back, and C died. A and B then hold the very bytes that an ordinary power cut leaves.

## The options

| | Loses a write | Hardware | |
|---|---|---|---|
| Go on after 30 s if both logs end at about the same time | if a survivor was restored to that moment | none | not built: the default must be safe |
| Acknowledge only when all nodes in touch have synced | if the record of a vote-out is restored away | a counter outside the disk | not built: every write waits for the slowest disk |
| Hold new writes apart, and put them behind whatever the third node has | no | none | **built** |

## Where the held writes go

1. **At the end of the log, marked as unsettled.** This reuses all of Raft. But the dead node is often the leader, has a longer tail, and may have sent it to the office with its own hashes.
   The history must then be that tail followed by the held writes. That rewrites gigabytes in the middle of a log, and must survive a crash at any point.
2. **In a second Raft log for each pair.** A pair's log lies idle for months, so its own gate never notices an old disk. Two restores a year apart would reuse its positions, and writes there would count as moved already.
3. **In a log that lasts only while both processes do.** It has one writer and is never cut, so it needs no election and no gate. The longer copy is right. After a restart the two begin another. This was chosen.

The hard part is that no leader may take a client's write before it knows of the interim, though it may never have stopped, and one of the two may have lost its disk.
So a notice travels with the gate's answers and with votes, and forces an election. Each node passes its gate again once it knows that the other has joined.

## What went wrong on the way

- **The order of several interims.** The first rule gave each a rank, and put first the one that their common node lacked. An exhaustive search showed 384 of 3,127 stories out of order: A and B hold, A and C hold, and A is put back to between the two.
  Each interim now lists those that it follows. `InterimOrder` tries every story of five interims and one restore.
- **Two restores before the plant has settled** can leave two interims in either order, and no rule can tell: with A's disk gone, "A and B, then A and C" leaves the same bytes as the reverse. All writes are kept even then.
- **A voted-out node must not hold.** Its partner can go on with the third node alone, and one restore would hide the interim from both.
- **`complete_through`.** The office takes a boundary's wall time to mean that it has all that was saved by then. Entries therefore bear the time of the last write that was moved, until all are.
- **A plant that is restored under other names** crashed its leader, which looked for the two nodes of the interim. It now asks all of its nodes.
- **Closing at once** left the writes that were under way to expire, which took 4 s. They now get 200 ms, and later ones wait for the log.

The plant sends nothing until the whole interim is in its log. Sending meanwhile would need a second, older time in every file.

## Measured

Real processes on ext4, with power cuts that lose unsynced writes, on a busy machine:

| | Before | Now |
|---|---|---|
| No saved write after the power is back, with the leader or a follower dead | until two overrides | 10.1 s |
| Cost to an acknowledgement in ordinary running | | none: no sync or message is added |

`HoldingStorm` has one client write through power cuts, dead machines, partitions and restores, on a network that loses, repeats and reorders. Its 1,000 seeds lost and reordered nothing.
