# Office replicas without a leader

## The problem

Three nodes must hold each chain so that no read goes backward, with any one of them dead, paused or
back on an old disk. The plant has already ordered the history, so a log among the replicas would
order it a second time, and would put an election between a dead node and the next live span.

## The choice

Each replica applies what reaches it and pulls what it missed. All the agreement is in the read: pin
your own synced position, then have a peer confirm it. The request goes to both peers at once and
the answer says where the peer stood when asked, so the usual read is one round trip, and a paused
peer costs nothing. Reports, ten a second, steer files and repairs, but no read rests on one.

The intake sends shards to all three replicas, and each rebuilds the span. Sending them to one, for
the others to pull, was not built: it moves the same bytes, and would lose a partly gathered span
with that node, for a whole turn of the carousel. In a profile of a catch-up (4 chains, 250 Mbit/s
each) the spool threads took 12% of a node's CPU, and compaction 41%. [The intake](intake.md) has since been rebuilt.

The directory has a three-seat log, but every node works from its own copy. A boot that had to read
the log would have made its two live voters a point of failure for all chains. So a starting node
hears half the office instead, and a move takes its next step only when every node that is up has
the last. A seat that moves to another node looks to the log like a voter with an empty disk, a case
that its gate already covers; the log needed no membership change.

## The list of sources is a read too

The history checker caught a node that was cut off during an enrolment, and one that had not been added yet.
Each answered from its own directory, with 200 and without the new source: an invoice short of a substation.

| Option | Verdict |
|---|---|
| Ask the directory's leader | Two voters would be a point of failure for every query |
| A lease from the other nodes | Free for a statement, but a frozen virtual machine stops its clock and keeps its lease. No other read trusts a clock |
| Ask half the office, and enrol on more than half | The one node in both may be the one that lost its disk |
| Ask three, and enrol on all but one | Chosen. Enrolments are rare, so they bear the stricter rule |
| Ask two, and enrol on all | Chosen for up to four members. With three voices, an office of three stopped answering when its dead node was replaced by one that was not up yet, and so did an office of four that had healed and lost another |

Offices of up to four ask only two. A second reading proved a hole in that on real processes: a node was down while the office grew
to five and enrolled a source, and was excused. It later met one peer on a restored disk, both believed in four members, and they
answered without the source. Each node's record now says whether it may still think the office small, and such a node is not excused.
Going by its last report instead would have blocked enrolments after every restart of the leader.

The question is put while the worker runs the statement, which starts again if the list has grown. A node
that alone holds every chain asks nobody, or adding a second node would stop it until that one is up. It is not free.
Medians of 4,000 statements in a tight loop, three alternating runs on a quiet 32-core AMD EPYC VM:

| Microseconds | Before, da8515a | After, 0c7c412 |
|---|---|---|
| `SELECT 1` | 528, 480, 477 | 785, 734, 737 |
| One series of 100 rows | 1,155, 1,048, 994 | 1,195, 1,221, 1,162 |

## An office that has outgrown a disk

The first node of an office that grew from one, started on its old disk, was half of the office that it knew, and had no peer
to wait for. It reported to nobody, so nobody sent it the directory, and it answered with old data for good. An office of two did the same
if the second node had been down throughout the growth. With three replicas a move has two witnesses, and one keeps its disk.

| Option | Verdict |
|---|---|
| Send the directory to silent nodes, and have the voter listen before it answers | Built. It needs nothing of the operator, and costs a small office 1.5 s at each start. It fails if the node is cut off |
| Wait for every node in the directory or the settings | Built. It holds when cut off, unless the settings are as old as the disk |
| Ask the operator at every start of a lone node | It closes the rest, but no office of one would come back from a power cut |
| Refuse to grow an office of one or two | The same, and a trial could not become the real thing |

## What positions alone got wrong

The quorum rules speak of positions, and assume one history. With a restored or cloned plant a
lagging replica sees nothing wrong with the rival, and applies it. The first version compared hashes
only in reads. The simulator passed 2,000 seeds without a fork, and failed 13 with one:

| Found | Cause | Now |
|---|---|---|
| A read lacked rows that an earlier one showed | The stray replica was replaced by a new node, which copied the rival too; two strays made a majority | The gate compares histories with both peers, and no override passes a dissenter |
| A new lineage skipped data, silently | Its start came from the stray replica, and its end from the others | A ruling waits until the open replicas agree |
| Pulls failed for ever | Held spans of the rival contradicted the peer | What a peer has applied outweighs what is held |
| A new lineage never applied | Held live spans with unnamed series made the intake drop the sealed span that names them | Reports list held files apart |
| A gate stayed shut | It kept a peer's lowest answer, given while that peer was empty and held rival spans | A dissenter is asked again |

A replica that two open peers outvote now empties itself. Moving its chain away was tried first, but
balancing then chose the same node again, stray copy and all. If a restart comes while replicas
differ, no rule tells which history was shown, so the chain waits under `replicas_disagree`.

## Other bugs

- A node that regained a seat went on with its old log object, past the boot gate (about one seed in
  6,000). The log now lasts for one tenure.
- A pull that raced with the start of a new lineage added the break a second time, and the position
  fell on every replica. A pull now says how many breaks came before the one that it brings.
- After a dismissed fork, the rival's last manifest or held spans left a gap that no plant had. Each
  ruling now forgets them.
- A drain that was waiting for a dead replica kept that replica from being replaced. Found by
  reading; such a move is now called off.
- A chain with an unsendable gap showed `repairing` whenever any sealed span came, even far beyond
  the gap. Only work at the gap's start counts now.
- The first time left for a 9 s catch-up was 199 s, since a span counts only when whole. The
  plant's promise now caps it.
- Both sides had a class named `Replica` in one namespace, which links without a word. The office
  has a namespace of its own.

## A damaged file that only one replica has

On a forked chain such a file kept the replicas from agreeing where the chain ends, and so blocked
every ruling (two of 17,000 seeds). No read can have shown it, since a read needs a second copy.

| Option | Why not |
|---|---|
| Let the ruling ignore that replica | it would keep a damaged file past the lineage's end, with an alarm that nothing clears |
| Have it start over, as an outvoted one does | it throws away years of sound files to be rid of one |
| Roll the era back in memory | names, epochs and deletions have been learned from the span |

So the replica removes the file and opens its store again, which already turns a missing file into a
gap. It waits until both peers are heard to stand at the damage for 10 s, on a stopped chain.

## Three full disks

Filling all three replicas' volumes on real processes stopped them at positions 28, 30 and 33, and every
query got 503 although the runbook promised answers. The lowest could confirm nothing and so said nothing;
the middle one heard only of 33, and waited for it. Now a witness that has waited half a second says where it
stands, which gives the middle one its floor. The first attempt took that position without its hash, and an
existing fork test showed why that is wrong: beside a wiped and refilled peer, it let the unserved history
answer. The reader now compares the hash itself.

## Retention by majority

Each node used to follow its own setting. The worry, from reading, was that a lagging replica adopts
the ledger of a peer with a shorter one. Giving one simulated node a retention of 1 s showed worse:
that node simply answered reads with rows missing, since a majority confirms positions and not rows.
About 70 of 800 seeds failed, of which 170 clusters had such a node.

| Option | Why not |
|---|---|
| Refuse a peer's ledger that is younger than one's own setting | the mistyped node still erases its copy, and answers from it |
| Keep the setting in the directory | it is seeded from one node's file, and a plant has no directory |
| The longest of all replicas | one dead node stops expiry, and one typo of "for ever" fills every disk |

Now the setting that a majority reports is in force on all, and none before that. A plant node that
catches up also asks first the peer that has evicted least, so one full disk does not spread either.

## What a restored plant repeats

Rows carry the position of their tick's end. The tick that was open at a backup closes, in the restored
plant, one position after the two histories part, so its rows counted as new and could undo a later
correction. The simulator found it within 500 seeds once it judged reads after a break.

A backup can also hold entries that the old history dropped at its next election and took again as
retries. How much of the common epoch to hide took three tries:

| Hide | Outcome |
|---|---|
| All that the rival has of it | Passed 1,500 seeds, and is wrong: if the office has followed a clone unawares and is then pointed at the original, that stretch is the original's saved writes |
| Only the tick in which the two part | One seed in 3,000 applied a deletion twice, from the log of a leader that was cut off at the backup |
| That tick, and a dropped stretch of up to 256 entries | Chosen at first |

The office cannot prove which case it has, since an epoch does not record what was committed when it
began. So in that double mishap it hid saved writes of the original's. The stretch is now
[ranked instead of hidden](replica-review.md#a-doubted-stretch).

Reading the same code found two more ways to hide or repeat too much. A copy of running machines goes
on in an old epoch, and was taken to share all of it. And an epoch was not followed across a skipped
gap, so a later restore repeated everything since the gap. With rulings that strict, the simulator
showed a dismissal that set aside the chain's own newest epoch, which had been foreign when the fork
was found and was applied a moment later.

## Series numbers after a break

The first test of a scan that fails over after a break found two faults. Replicas were compared by a
checksum of all their names, so one new series since the pin refused every failover; now only the names
that the scan began with count. And a read as of a position before the break has no breaks, so it
claimed the plant's numbering, although a replica that came back empty may have learned the new
lineage's names first. A worker's cached names, or a failover, would then have put rows under other
sensors' names. The snapshot now says whose numbers it has.

A scan still could not move between replicas that number differently, and every pin after a break hashed all names.

| Option | Verdict |
|---|---|
| Number alike everywhere | Past a skipped gap, names come from held spans, in whatever order those arrive. No order is both common and stable |
| Start the statement again | Was done, but only until the first rows have left |
| Send the names with a scan that moves | Chosen. A catalog's id is then just a random number |

That work showed a wrong answer. A mark held a count of series, and a bill as of it took the ids below that count.
On a replica that had learned the new lineage's names first, that left out a meter and added another. The count
is now the lineage's own, and the replica applies it.
