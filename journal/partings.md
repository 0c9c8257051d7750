# Where two histories parted

When a plant is restored, the office must read what it saves from then on, and must not read again what it repeats: that
would undo later corrections and deletions. Both depend on knowing where the two histories parted.

## The problem

The office went by epochs. A plant that starts from its disks holds an election at once, so its first foreign epoch marks
the parting. A plant that is resumed with its memory does not. Reading the rule showed three faults:

- With an election before the ruling, the office took that for the parting, and silently left out all that the plant had saved before it.
- Without one, the ruling needed `--force`, and then everything since the epoch began counted as new.
- Until the plant passed the old position, which takes as long as the snapshot is old, its files passed for replays.

The manual warned against such snapshots. But reverting a virtual machine is what an operator does after a bad upgrade.

## Options

Only the first and the last were built.

| Option | Verdict |
|---|---|
| Each epoch names the boundary before it | Kept. It proves that a restore from disk is one, however late the office hears of it. Alone it only turns the silent loss into a refusal |
| The plant notices that it was resumed | No signal is reliable: clocks need not jump |
| A sketch in the manifest that gives the exact parting | None exists. Finding a common prefix one way takes bits in proportion to the history |
| Settle the parting after the ruling, when the new spans arrive | Exact, but a break would change after it is recorded, in three replicas, the directory and backups |
| Compare boundaries at each read | The old spans expire first, and the repeats would come back |
| A ladder of boundaries in each manifest, and compare values inside the bracket | Chosen |

The ladder brackets the parting to within its own age. The bracket's length then decides only how much is slow to read, and
not whether an answer is right: a write is a repeat while the earlier history has the same values in the same order.
Taking any equal value for a repeat would lose a file that is loaded again after a deletion, so each old write
excuses only one new one.

Rungs sit at multiples of powers of two, not at distances from the head. So successive manifests share most of them, and a
shared hash proves that two manifests are of one history. That lets a replica keep the tight bracket of its first look. Keeping it by
session was rejected: a second snapshot of the same leader has the same session. In the scripted test the bracket is 16 ticks.

Comparing values does not replace the older rule for entries that an election may have dropped. Such an entry, if never retried,
is in neither history's rows, and would overrule a saved correction. It was written before that election, so ranking it there is
also the true order.

That rule first went by count alone: up to 256 entries, or the tick then open. Seed 1213999, one in 20,000, showed that it is not
always the true order. A quiet original wrote 52 entries in 7 s beside its clone, and the clone's earlier deletion hid one of its saved
writes. Each epoch now records its log time, and the rule holds only if the two elections lie within 5 s of log time, which is all that a
leader without a quorum has. A copy takes longer than that to start. Recording the commit position instead would be exact under pauses,
but a plant that has been idle since its last seal has none to give.

The first form of that fix still compared values over all of the original's entries, and against the old history's whole tail. Three
seeds in 40,000 (1408378, 1422691, 1439091) then lost a saved `false` that the clone had also written. Now the stretch ends at the election,
and only the old rows within it can excuse a new one.

## What else came out

| Fault | Cure |
|---|---|
| An original returned while the office held a dead copy's spans beyond a gap. The chain showed `halted`, with a resend code that no plant could serve | A replica keeps the epochs of the furthest plant that it has heard, and compares manifests with them too. Judging by pace was rejected: after an import, a slow diode would look like a rival |
| A second restore just after a ruling was applied under the first one's parting | The ruling records the epochs of the history that it chose |
| A retention rule could remove a correction before the doubted row that it overruled | The stretch expires with the old rows at its beginning. That was too early: see below |
| Seed 1111984: replicas held spans of both histories, pulled them from each other for ever, and so never came to rest for the ruling | A forked replica pulls only what a peer has applied |
| A scripted test failed once the random draws shifted: a pull from a peer that had just been cut off blocked the other for 3 s | A pull from a peer that is silent for 1 s gives way. The test is unchanged |

The simulator's original no longer has to restart or to outrun its copy, which had been added to avoid the first of these.
It still cannot resume a plant with its memory. A property test at the store stands in: 150 seeds, with the open tick cut anywhere
and the bracket placed anywhere.

## On a real snapshot

A one-node plant ran in QEMU under three collectors that wrote, corrected and deleted, with a relay and a three-node
office outside. It was saved with `savevm`, ran on for 40 s, and was reverted. The office was compared with a model of
the acknowledged requests. With the link down until after a restart, the rule by epochs left 2,662 samples missing or
wrong and called the chain live. The ladder left none, there and with the link up. That trial and a second reading found more:

| Fault | Cure |
|---|---|
| Both histories deleted a range and loaded the same file again. The new deletion hid the old rows, and the new rows passed for repeats: 100 of 100 lost | A write after the new history's own deletion of that sample is never a repeat |
| A resumed plant keeps its epoch, so the old files could not be retired. A replay forked the chain again | A file whose head is a boundary of an earlier lineage is dropped. Demanding a restart before the ruling would be simpler and also cover files that never arrived, but it needs someone at the substation |
| An old file that the office never had is not known that way, and its sealed span could be applied in the new history's place, undoing corrections | The span that crosses the end of the stretch is looked up in the old history. One from there stops the chain |
| Expiring the stretch with its first old row brought back later old rows that it had corrected or deleted | All from the parting on ages from the break. Expiring the old tail early instead would break the promised retention |
| A replica's own retention rule hid the stretch before its peers had agreed | It waits for them, as thinning does |
| With no shared boundary, a rebuilt plant's copy was compared with the lineage before, whose expiry hid the stretch | It is compared with its own lineage |

At 19963f1 the trial left no difference with the link down (18,375 rows), nor in two runs with it up (26,550 and 15,776). If the snapshot
holds an open connection to the relay, the first upload after it hangs for its whole 60 s, and the chain is `silent` for that long before it
is `forked`. One more run stopped asking for the ruling before then, and so compared nothing. A plant that was resumed and not restarted
showed a lag of 44 s, the age of its snapshot, although it was current.

## A lookup that fails

Both lookups in the old history took a failure for "not there", so that damage could never halt a chain. Tests showed the price.
With one bit flipped in the old file, or the file gone, a late span of the old history was applied and undid a correction.
With reads failing, replayed files stopped a sound chain. Now the span or file waits for its next copy, and a peer mends the old
file meanwhile. If every copy is damaged, an election at the plant ends the first lookup and a skipped gap the second.

## What is left

- A resumed plant that writes nothing is a prefix of the old history. Its chain is `silent` until it writes.
- If the old history has the same value for a sample after the parting but within the stretch, and then corrected it, the correction stays.
- A leader that is paused for over 5 s may take a write that its successor drops. If a plant is restored from that node's disk, the write
  counts as new, and overrules a later correction.
- A resumed plant that goes unheard for long may name no boundary in a short old tail. It then passes for the old history
  until a span shows otherwise, and the ruling takes `dismiss-fork` and `--accept same-history`.
- A parting in a range that the office has expired or given up cannot be checked, and needs `--accept unseen-parting`.
