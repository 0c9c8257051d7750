# Our own replicated log

## The problem

A node may come back with an old or empty disk, and must then neither vote nor answer with less
than it once confirmed. Plain Raft assumes that disks never forget. In trials made before the design
was fixed, Debian's libraft 0.15 and 0.22.1 each lost 100 of 200 acknowledged writes when a restored
disk returned while the leader was down. The cure, a gate at every boot, reaches into voting,
acknowledging and membership, and the whole must run on a simulated clock and disk. So the core is
ours. Those trials were not repeated here.

## Choices

- **Match by running hash, not by term.** After an override or a whole restore, a term and position
  can name two different entries. With hashes that is an ordinary conflict, and a conflict with a
  committed entry stops the node with an alarm.
- **No stored vote.** The gate already forbids voting in the term heard at boot, so only the term is
  stored. Votes echo a random campaign id, since a restored node can stand twice in one term.
- **Membership in every entry** (two bytes), so truncating and trimming need no special case.
- **The application may be ahead of the log.** A leader applies what two followers have synced
  without waiting for its own disk, so its snapshot can outrun its log. Allowing that everywhere also
  removed the need to make "install the snapshot, reset the log" atomic.
- **Damage is an old disk.** The log is cut at the damage and the node goes through the gate. There
  is no repair protocol to get wrong. The cost is refetching the intact entries after the damage.
- **Proposals outlive a failover.** Once the new leader's opening is applied without a proposal, it
  is certainly lost and can be sent again. Clients see a slow write and not a 503.
- **Timeouts count ticks.** A starved process ticks slowly, so it does not take its own stall for the
  leader's. With all three nodes and 16 busy loops on two cores for 30 s, there was no election.
- **No learners.** They were built, for office nodes outside the directory's three voters. The office
  spreads its directory through its own reports instead, which also works with no leader, so they
  were removed. They are last in 1e5f612.
- **Sync marks** in the record log. "An intact record follows the broken one" does not prove damage,
  since unsynced writes land in any order; each frame instead says how much had been synced.
- **Rewrite the unattested tail on opening.** After a failed sync, Linux keeps serving pages that it
  will never write. A restart without a power cut would otherwise trust them.

## Speed

Timed with `weir_log_bench`, 100 kB entries, old and new alternately, three times each.

| Change | Before | After |
|---|---|---|
| Tell only the proposer of a commit at once (CPU-ms/MB, 1 in flight) | 18.0, 19.9, 15.9 | 15.7, 17.9, 14.3 |
| Close trimmed segments on another thread (slowest write in ms, 16 in flight) | 180, 214, 192 | 38, 45, 45 |
| The same, p99 in ms | 9.1, 9.9, 8.1 | 16.1, 17.3, 28.3 |

The first guess for the 200 ms stall was the unlink or the folder sync. Those take 0.2 ms; it is the
last `close`, 6 to 8 ms for each 16 MB. Moving it spreads the cost over more writes, so p99 at
saturation is worse. It stays, because one stall of 200 ms would take most of the lag budget.

Not done: reusing segments. Overwriting 100 kB and syncing took 0.21 ms against 0.34 ms for
appending, a tenth of an acknowledgement, and would hold on to disk space when it is scarce.

## What the tests found

| Found by | Bug | Fix |
|---|---|---|
| Simulation | While an append waited for the disk, each tick's empty probe queued behind it on the disk's lane. On a slow disk that queue grew without end, and the leader stopped applying. | Appends queue on the loop |
| Simulation | One disk task for each append to a lagging follower starved the leader's own writes. | One task a round |
| The override story | A node that returned with a different history, all of it trimmed, was never noticed: the leader kept probing below its base. | A rejection can say "this is committed", and the leader must then name that entry |
| The whole-system simulator | A leader whose only follower had a full disk heard a quorum, committed nothing, and stayed leader for good. | It steps down after 3 s |
| Simulation | The test's own application reported a snapshot that was visible but not durable. | It syncs the folder at start, as a real one must |

Voting out ran in the simulation from its first commit. The first 112,000 seeds, with 463,000 lost
disks (16,600 of them beside a dead node), lost no committed entry. `journal/simulator.md` has the
planted bugs.
