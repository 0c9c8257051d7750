# A second reading of the replicas

The plant, the log, the store, the office and the link were read afresh before release, against the
quorum rules, InfluxDB's clients, libcurl and POSIX durability.

## A doubted stretch

Say the old lineage had an election where the two parted, and the new one went on in the common epoch.
Either the new one is a backup that holds entries which the election dropped, or the old one began from
a copy and the new one is the original. In the first case the entries were retried and perhaps corrected
since. In the second they are saved writes. Hiding them lost those: 108 samples in one test.

| Option | Why not |
|---|---|
| Compare hashes | They show that the logs differ there, which is known, and not which of them had committed |
| Record the commit position in each epoch | A new leader does not know that the last entries were acknowledged |
| Ask the operator | Nobody knows what was in flight at a backup |
| Rank the stretch below the whole old lineage | A saved correction of a sample from before the copy would still be hidden |
| Rank it at the parting | Chosen: over what both share, and under what the old lineage wrote or deleted since |

The merge orders whole spans, and one span of the old lineage holds both sides of the parting. So each
doubted row is looked up in the old lineage instead (`store/read/doubt.h`). A usual restore has no such rows,
since its first election closes the open tick, and pays nothing.

The model used to let the office omit a request that had no answer at the backup. It now requires it.
Of 2,500 seeds in which every plant was restored or cloned (700,000 on), none failed; they made 162
reads of a chain with a doubted stretch.

The simulator had never pointed the office at an original, so it gained that fate. Its first 3,000
seeds had four failures, none a wrong answer:

| Seeds | What happened | Now |
|---|---|---|
| 1 | A request was open at the copy, and both plants saved it. The office showed the original's value, rightly, and the model took it for a repeat | The copy is made when no request is open |
| 3 | The office held spans of the copy beyond a gap, and the idle original never came that far. The chain stayed halted, with an alarm and all of the original's rows | The original writes until it has passed the copy, as a plant with collectors would. The product is unchanged |

After that, none of 4,000 failed (720,000 on), with 14,971 reads of a doubted stretch.

That left a plant resumed with its memory, and retention inside the stretch. [Partings](partings.md) has their cure, and
takes back the second change above.

## A leader that never committed

The manual said that a backup of such a leader makes the requests in its log count as new. The first fix
made a leader hold requests until its opening was committed. The log's simulation then took exactly the
same course, 75,655 entries, which showed that the fix did nothing: a node forwards a request only after
it has applied that leader's opening. The case cannot occur. The fix was dropped, and a test now pins
the rule.

## Damage past a lineage's end

A replica that was cut off at a ruling may have files beyond the old lineage's end. No peer has those,
so damage to one kept its alarm for ever. If the file began before the end, reads of that range failed
on that replica for ever too. Teaching the era to drop applied entries was rejected, since ages and
expiry rely on them. The replica removes the file and opens its store again, as it does for damage on
a forked chain.

## A catch-up that nobody could serve

Seed 1835 of the log's own simulation failed with no bug planted. A node had been told to fetch the
leader's snapshot, and that leader lost its disk. The next one sent the entries instead, but the node
kept asking for a snapshot that no longer existed. At a plant it would have applied nothing until a peer's
next seal. The target now falls to the base of the node's own log. Seeds 2,000,000 to 2,017,999 then passed.

## A damaged file with no other copy

In seed 1323904 a plant node's oldest file rotted while it was down, and both peers evicted theirs on full disks. Its reads
then failed for good, and as leader it told the office that the range could be resent. It now drops that file too. A damaged file
behind a sound one stays, with its alarm, until retention reaches it: dropping both would destroy the last copy of the first.

At first any failed check counted as damage, so a moment without file descriptors could delete a sound last copy. Ignoring
read errors would leave a bad sector unrepaired. Such a file is now both asked of the peers and read again; only wrong bytes let it be dropped.

## A floor is only a position

In seed 906418 a plant was cloned. One replica was emptied and took the clone's history, and a second,
which was behind, copied it. The second took a floor from the third, passed that position on the wrong
history, and had the gated one confirm it: a read lost requests that an earlier one had shown. Now only
an open replica completes a read. The price is that a chain with one replica gated and another stuck on
a full disk answers no read until the gate opens. `majority_test.cc` has the story as a script.

The log alone passed seeds 3,000,000 to 3,029,999 at 2fd525c.

## One replica down and one full

Reads then give 503, and the alarm only counted dead nodes. Listing more states would have missed the next one,
such as replicas that reach every node but each other. The comparison that each replica made once a second is now
a real read, and the alarm is raised when it has failed for 5 s on all that are up.

| Could such a read be answered? | |
|---|---|
| At the full replica's position | No: the dead one may have confirmed more to a read on the other |
| At the other's position | No: one disk has it. If that node dies and the first returns, the next read goes back |
| At the full one's, if the other has neither served nor confirmed more | Sound on paper, but only if the node died before the disk filled, and it shows a chain frozen while newer rows lie on disk. Each replica would track a second position through boots, moves and breaks. Not built: it takes two faults, and no model has checked it |

## An expired position is no other history

Two replicas on full disks stood still for longer than the retention. The third had no hash left at their position,
took that for a difference, was outvoted, and set about erasing the only copy of all that had come since. A witness now
says that it cannot tell. In a script with a retention of 20 s, the old code gave up the good copy after 22 s.

## Read and found sound

| Part | Why it holds |
|---|---|
| Followers take the leader's spans | Each is checked against the follower's own rows. After 0.5 s, or at once for a read or a change of role, the follower encodes by itself. The log is trimmed only up to a file on its own disk |
| `series_max` in the log | The limit travels in the batch, so nodes with different settings judge alike |
| Retention by majority | A replica that cannot open its store casts no vote, and none expires before it has heard a majority |
| An era's running totals | The crash test recounts them |
| The new refusals | All that is temporary is 503, with none of the words on which Telegraf drops a batch. For 413, see [its batches](plant-limits.md#telegrafs-batches) |

## Changes to fault tests

| Change | Verdict |
|---|---|
| The lag tests warm up for 2 s, not 1 s | Needed, since a baseline now takes a second of files, but it left 0.9 s unchecked. A test now pins 1.1 s |
| Filling the disks spares a plant with rot | The fault is new, so nothing was loosened. With rot it would destroy all three copies |
| The office may omit a request that was open at a backup | Loosened. Taken back, as above |
| The operator tries `dismiss-fork` when the parting is unknown | As strict: the refusal tells it to, and the office must still come to equal the plant |
| The slow-link test waits for a first file | It lengthened the deadline. Both waits now share the original 120 s |
| The growing-delay test counts by database | As strict: the harness's own mark had been counted, which shifted both bounds by one mark |

## The model was looser than the manual

With doubted requests, the model at first excused any cell that equalled the old lineage's, even one absent in both. A
lost write to a fresh cell would have passed. It now excuses only cells that the old lineage changed after the parting,
and only if the break records a doubt. Seeds 950,000 to 954,999 pass that, with 1,188 reads of a doubted stretch. The
model still does not bound the stretch's length.

## A node that returns with an abandoned history

Two plant nodes were restored and overridden, and the third came back later with all that they had given up. Nodes merged
each other's registers by position, so its values outranked every note until the new log had come as far: a revocation had no
effect, and the next leader took everything for sent, so that a loss on the link needed a resend. Emptying the node cured nothing.
It also stayed gated without an alarm, since it had trimmed the entries by which it would have seen the difference.

| Option | Why not |
|---|---|
| Ignore a node that has stopped | It reports before it knows |
| Merge only during a catch-up | A node that is behind would honour a revoked token for longer |
| Take registers from the leader alone | Chosen. Addresses come from anyone, and a node with no other to follow asks all that have not stopped |

The node now stops with `log_diverged` at once: the leader has an entry of a later term before that node's base.
