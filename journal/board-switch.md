# Switching the office to the board

[The board](board.md) is built and tested, and the office does not use it yet. This page is the plan for that.

## Why the directory did not move first

The plan was to swap only the directory's Raft log for the board. That is half a step. The roll call counts "two voters or most members", and a revocation succeeds only once the nodes that lack it are no such quorum.
So the voters would have to stay, and two dead ones would still stop tokens, keys and enrolments. The log and the roll call must go together.

## What is ready

| Piece | Gives |
|---|---|
| `board::Node` | `pass_barrier`, `latest`, `report`, `withdraw`, `edit`, `doubt_disk`, `set_ailing`, `prepare_to_stop`, `override_quorum`, `state` |
| `office/control/board_directory.h` | `seed_of` a directory of any release; `edit_of` a `Patch`; `BoardDirectory`, which follows boards |
| `office/replica/board_copy.h` | a store's reports, and its snapshot at a point. Its test shows the wiring |
| `board::survival_of` | which losses the keepers would outlast, for the status |

## Step 1: the directory and the roll call

One owner does A. B and C can be written beside it, and all three land together.

**A. Order changes on the board.** Files: `office.{h,cc}`, `control/directory_log.*`.

1. Open a `board::Node` on `room_` and `stamped_`, in the folder `board`. Start it once `DirectoryCopy::is_current`, with `seed_of(directory)`, or with no seed if the node `was_erased`. A node that starts sooner could let an older directory found the office.
2. The directory file may trail the old log by its last entries. Before seeding, a voter replays `seat-*/` or `lone-log/` as `replay_lone_log` does. A new office's seed needs its `access.origin` and version 1, which `DirectoryLog::work` sets today.
3. In `DirectoryLog`, `propose` becomes `Node::edit` with `edit_of`, `leads` becomes `state().is_clerk`, and `apply` becomes the listener with `BoardDirectory::follow`. Commands go to `roster->clerk`.
4. `close_gates` calls `doubt_disk`, and `open_directory_gate` calls `override_quorum` with the nodes that are up. Write an audit row when `roster->doubted` changes.
5. Delete `control/seat.*`, `SeatTransport`, `move_seat`, `voters_are_full`, `Heir`, and `seats` but for seeds. A drained node is retired once it is no keeper.
6. A lone node that grows must not settle boards alone, since its disk may be from before an earlier growth. Keep `growth.cc`'s wait, give a lone node's board a folder of its own, and found anew.

**B. Bring access onto the board.** Files: `cluster/directory_copy.*`, `directory_opening.cc`, `kept_access.*`, `access_note.*`.

This is the hard part. Three things change tokens and keys outside the log: a machine's note after a restore, a keep list, and expiries. The roll call covers them by comparing digests. A barrier would not.
So a node that knows more than its board must send that to the clerk as a patch, and refuse statements with such a token meanwhile. After a restore, the first board must wait for the notes of a majority.
The gossip of whole directories then serves only nodes that have no board yet. `kinship` stays for backups, since `Roster::office` tells running offices apart.

**C. Confirm by the barrier.** Files: `cluster/roll_call.*`, `cluster/quorum.*`, `key_witnesses.*`, `routes.cc`, `catalog_desk.cc`, `query/sources.h`, `sql/server/pooled_session.*`, `sql/tables/query.*`.

`confirm_sources`, `confirm_tokens` and `read_office_audit` pass the barrier, and then wait until the node has adopted that board's directory. An edit ends only after its barrier, so `check_settled`, `awaited`, `sensors_awaited`,
`hurry_confirmation` and `DirectoryState` go. Until step 2, witnesses still need `Electorate::members`, `has_witnesses` and `earlier`, which a chore can clear after a barrier.

**What it costs.** Half of an evenly split office answers today if it has two voters, and will not. An office of six that is down to two needs the override. Say both in the guarantees.

Port `roll_call_test.cc`, `growth_test.cc`, `lost_directory_test.cc`, `seat_test.cc`, `directory_log_test.cc`, `reverts_test.cc`, and the parts of `sensors_test.cc`, `kinship_test.cc`, `access_test.cc` and `retention_test.cc` that name voters.
On real processes: `test_security.py`, `test_keep_lists.py`, `test_office.py`, `test_office_addresses.py`, `test_link_repair.py`, `test_shared_workers.py`, `test_query_memory.py` and `checker/operators.py`. The simulator reads `votes` in `sim/office_node.cc`.

## Step 2: points

D can land alone, before the rest: points then move, and the simulator can compare them with what quorum reads show. E, F and G land together. H follows.

| | Work | Files |
|---|---|---|
| D | Each `Replica` gets a `BoardCopy`. The listener wakes only the chains of `for_each_change`. A replica that closes calls `withdraw`. Pass `complete_through` only while it is not withheld | `replica/replica.*`, `replica_set.cc`, `chain_clock.*` |
| E | A pin carries the statement's `board::Chain`, and is `BoardCopy::read`. A replica under another ruling makes the statement pass the barrier again. Backups and the change feed read the same way | `query/remote/`, `query/sources.h`, `sql/tables/`, `Office::read_through_quorum`, `backup.cc` |
| F | Delete `gate`, `quorum_read*`, `attester`, `witness`, `testimony`, `shown_points`, their model tests, their requests, and `survey`, `group_pin`, `shared_pins`, `hurry.h` and `impatience.h`. A replica is astray if it has another hash at the point, which replaces `dissent` | `replica/`, `cluster/requests.h`, `query/remote/` |
| G | Moves lose `stopped` and `joins_by_the_gate`, and drop a replica by `Tally::whole_copies`. They no longer need two open peers. `applied` in the status is the point. Add alarms for `lost` and `inherited`, and show `survival_of` | `control/placement_planner.cc`, `status/`, `replica/diagnosis.cc` |
| H | **Tails.** A store applies only a prefix, and holds live spans beyond a gap in memory. Rule 12 needs it to sync those from a given point, and `BoardCopy` to report them as not whole. Until then, a lone survivor answers at its point, but shows new rows only once a copy has caught up | `store/write/`, `replica/board_copy.cc` |

Four rules are the office's to keep, since the board cannot:

- A replica hides or erases rows by a floor only once a board with that floor has passed a barrier. It scans only once it has adopted the statement's directory. Otherwise expired rows come back at another replica.
- `weir override SOURCE` becomes an edit. It removes the dead replicas of an inherited chain, or gives a lost chain a lower point under a new ruling. `board_ruling` must then count those too.
- The planner must not replace a replica of an inherited chain by itself. It may have the only copy of what was shown.
- A chain that is restored from a backup is behind its point, and so `lost`. The restore must lower the point.

Keep as tests the stories of `gate_test.cc`, `witness_test.cc`, `quorum_read_test.cc`, `earlier_read_test.cc` and `stuck_replicas_test.cc` that are about deaths, forks, full disks and times. Those about pledges and testimony go.
Four bugs in `tests/planted_bugs.toml` are in files that go.

The board shares the office's loop, whose ticks hold it for milliseconds at hundreds of chains. If that shows in the statements' p99, give it a runtime of its own. Its stamps must then be judged there too.
