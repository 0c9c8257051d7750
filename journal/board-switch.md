# Switching the office to the board

[The board](board.md) was built and model-checked first. This page records how the directory and the roll call moved onto it.

## The problem

Three voters ordered the directory's changes in a Raft log, and each statement called a roll of "two voters or most members". Two dead voters stopped every command, and so every replacement of a dead node.
After a power cut a voter waited for both others. `tests/test_lost_keepers.py` stages those cases: the log and roll call fail two of its six runs, and the board none.

Swapping only the log would have been half a step. A revocation succeeded only once the nodes that lacked it were no quorum of the roll call, so the voters would have had to stay.

## What was done

| Before | Now |
|---|---|
| `DirectoryLog`, seats with tenures and heirs, `SeatTransport` | `DirectoryClerk` plans each change inside a board's edit |
| `RollCall`, five kinds of voices, vouching for a starting node | one barrier, which also gives the statement its points |
| `check_settled`, `sensors_awaited`, the alarm `enrolment_waiting` | a command ends once its board has passed a barrier |
| an override at each waiting voter | one override, and an audit row `quorum lost` |

Six processes on a busy machine, three runs of each:

| | Log and roll call, beside an idle board | Board alone |
|---|---|---|
| `weir token add`, median of 15 | 501 to 599 ms | 502 to 512 ms |
| The same just after the first node is killed | 1.4 to 1.5 s | 1.4 to 1.7 s |
| Idle, per node | 0.7 to 0.8% of a core | 0.9 to 1.2% |

A command's time is not the board's, which settles in a few milliseconds. It goes only to a clerk that has reported since it was given, and is answered once the reports show it everywhere.
The idle cost rose by one barrier a second, which tells a node that it may take files.

**What it costs.** Half of an evenly split office used to answer if it had two voters, and no longer does. An office of six that is down to two needs the override.

## Decisions

**A node adopts a directory only after a barrier.** The plan had it adopt each settled board. But a settled board may still be unknown to most keepers, and then another node's barrier gives the one before.
A sensor catalog could go back, and rows hidden by a new floor could show at another replica. Waiting for the barrier ends both, with no flag in the directory.
One exception is left: a node with no directory takes a settled one at once, since only that tells whether its machine's note is of this office, and barriers may be waiting for that note. Its replicas are not open yet.

**Seats stay, as the nodes that must meet to found a board.** Taking all six keepers of a backup would make a restore wait for each of them. The first three members by name may have died long before.
So the clerk passes a seat on after 10 s of silence. Nothing else counts seats.

**A key's revocation still needs most of the source's replicas.** Without that rule, a node could take files only while it passes barriers, and three dead nodes of six would stop all intake.
With it, `revoke-key` says "recorded, but" while two of that chain's replicas are dead. Files matter more.

**The logs of 0.4.1 are replayed only in part.** A voter's log may end in an entry that was never committed, which would make its directory a rival of the others'. So it is read only if the directory's file is lost.
A lone node's log has no such entry, and is always read.

## What went wrong

| Found by | Fault | Cause and fix |
|---|---|---|
| three tests of clocks and rulings | The first command after a partition failed, though it mostly took effect | A keeper that is cut off promises itself a higher term. The clerk learns that from the next vote, and claims again. Now the first board of the next term tells the outcome, and a command that was dropped is given again |
| a storm of full disks | A node with no board did not start on a full disk | Opening the record log made a file. Opening now makes none |
| reading the code | Full keepers would have stopped the office for good | The old log was written only for commands, so 384 KiB of reserve lasted. The board is written 50 times a second while any chain moves, and a record log only grows. Three full keepers of six would have left no quorum for the command that makes room. The board now writes over two files in turn |
| the same | Old directories would not have opened | The retired field `heirs` was given another type, and packed records have no tags |
| one storm of commands in 350 | A new office audited a lost quorum | Two boards were settled before the founders' hellos came, and the clerk went by their first votes, which said that their disks were empty |
| a test with a hanging disk | A command was never answered | The clerk waited for its own copy to be saved. Only a lone node needs that |

A wrong guess: that a dead node stops being a keeper after 10 s. In an office of six it stays one until a second dies, since six keepers become four and never five.
